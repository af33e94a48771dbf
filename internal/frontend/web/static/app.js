// Entry point of the web interface: it loads the page that the fragment names.

/** @import { Page } from "../types.js" */
import { loadCoveragePage } from "./coverage-page.js";
import { createBlock, createCopyButton, createElement, createSelect, setChildren } from "./dom.js";
import { buildLink, getRoute, getTimeZone, windowParameters } from "./route.js";
import { loadSearchPage } from "./search-page.js";
import { loadTimelinePage } from "./timeline-page.js";
import { loadTracePage } from "./trace-page.js";
import { createErrorNotice } from "./window-form.js";

/** @type {Map<string, (signal: AbortSignal) => Promise<Page>>} */
const pageLoaders = new Map([
  ["search", loadSearchPage],
  ["timeline", loadTimelinePage],
  ["coverage", loadCoveragePage],
  ["trace", loadTracePage],
]);
const header = /** @type {HTMLElement} */ (document.querySelector("header"));
const main = /** @type {HTMLElement} */ (document.querySelector("main"));
let pendingLoad = new AbortController();

/** @param {Page} page */
function renderHeader(page) {
  const current = getRoute().page;
  const links = Object.entries({ search: "Failures", timeline: "Timeline", coverage: "Coverage" }).map(
    ([name, label]) => {
      const href = buildLink(name, {}, name === "timeline" ? [] : windowParameters);
      return createElement("a", { href, "aria-current": name === current && "page" }, label);
    },
  );
  const zones = [getTimeZone(), "UTC", ...Intl.supportedValuesOf("timeZone")];
  const zone = createSelect(
    { "aria-label": "Time zone" },
    Object.fromEntries(zones.map((name) => [name, name])),
    getTimeZone(),
  );
  zone.addEventListener("change", () => location.assign(buildLink(current, { timezone: zone.value })));
  const buildSharedLink = () =>
    new URL(buildLink(current, { ...page.pinnedParameters, timezone: getTimeZone() }), location.href).href;
  setChildren(header, [
    createBlock("brand", "Kilntrace"),
    createElement("nav", {}, ...links),
    zone,
    createCopyButton("Copy link", buildSharedLink),
  ]);
}

async function showPage() {
  pendingLoad.abort();
  const { signal } = (pendingLoad = new AbortController());
  main.ariaBusy = "true";
  const loadPage = pageLoaders.get(getRoute().page) ?? loadSearchPage;
  const page = await loadPage(signal).catch((error) => ({ title: "Error", content: [createErrorNotice(error)] }));
  if (signal.aborted) return;
  document.title = `${page.title} · Kilntrace`;
  renderHeader(page);
  setChildren(main, page.content);
  main.scrollTop = 0;
  main.ariaBusy = "false";
}

addEventListener("hashchange", showPage);
await showPage();
