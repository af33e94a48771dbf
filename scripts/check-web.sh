#!/bin/sh
# Checks the types, lint rules and formatting of the web interface. Needs Node.js 20.19 or later.
set -eu
cd "$(dirname "$0")/../internal/frontend/web"
npm ci --no-audit --no-fund --ignore-scripts
npm run check
