package api

// Archived is the Coverage.State of time whose packets are read from the archive.
const Archived = "archived"
