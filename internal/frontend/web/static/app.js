// Entry point of the web interface: it loads the page that the fragment names.

/** @import { Page } from "../types.js" */
import { RequestError } from "./api.js";
import { loadCoveragePage } from "./coverage-page.js";
import { createBlock, createCopyButton, createElement, createErrorNotice, createSelect, setChildren } from "./dom.js";
import { loadIncidentsPage } from "./incidents-page.js";
import { buildLink, getRoute, getTimeZone, windowParameters } from "./route.js";
import { loadSearchPage } from "./search-page.js";
import { loadTimelinePage } from "./timeline-page.js";
import { loadTracePage } from "./trace-page.js";

/** @type {Map<string, (signal: AbortSignal) => Promise<Page>>} */
const pageLoaders = new Map([
  ["incidents", loadIncidentsPage],
  ["search", loadSearchPage],
  ["timeline", loadTimelinePage],
  ["coverage", loadCoveragePage],
  ["trace", loadTracePage],
]);
const header = /** @type {HTMLElement} */ (document.querySelector("header"));
const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const progress = createBlock("progress notice");
let pendingLoad = new AbortController();

function hasTypedTime() {
  return ["start", "around"].some((name) => getRoute().parameters.has(name));
}

/** @param {Page} page */
function renderHeader(page) {
  const current = getRoute().page;
  const links = Object.entries({
    incidents: "Incidents",
    search: "Failures",
    timeline: "Timeline",
    coverage: "Coverage",
  }).map(([name, label]) => {
    const filters = ["search", "timeline"].includes(name) ? ["component", "type", "field"] : [];
    // The pages differ in their default radius.
    const window = getRoute().parameters.has("around") && !getRoute().parameters.has("radius") && page.pinnedParameters;
    const href = buildLink(name, window || {}, [...windowParameters, ...filters]);
    return createElement("a", { href, "aria-current": name === current && "page" }, label);
  });
  const zones = [getTimeZone(), "UTC", ...Intl.supportedValuesOf("timeZone")];
  const zone = createSelect(
    { name: "timezone", "aria-label": "Time zone" },
    Object.fromEntries(zones.map((name) => [name, name])),
    getTimeZone(),
  );
  // A typed time would mean another instant in the new zone, and only a result says which instant it is.
  zone.disabled = hasTypedTime() && !page.pinnedParameters;
  zone.addEventListener("change", () => {
    location.assign(buildLink(current, { ...(hasTypedTime() && page.pinnedParameters), timezone: zone.value }));
  });
  const buildSharedLink = () =>
    new URL(buildLink(current, { ...page.pinnedParameters, timezone: getTimeZone() }), location.href).href;
  setChildren(header, [
    createBlock("brand", "Kilntrace"),
    createElement("nav", {}, ...links),
    zone,
    createCopyButton("Copy link", buildSharedLink),
  ]);
}

/**
 * Shows the elapsed time and a button that cancels the load, until the returned function is called.
 * @param {AbortController} load
 */
function showProgress(load) {
  const startTime = Date.now();
  const elapsed = createElement("span");
  const cancelLoad = () => {
    load.abort();
    main.ariaBusy = "false";
    // The address already names the new page, so nothing of the previous result may remain.
    /** @type {Page} */
    const page = {
      title: "Canceled",
      content: [main.querySelector("form") ?? false, createErrorNotice("The request was canceled.")],
    };
    mountPage(page);
  };
  setChildren(progress, [elapsed, createElement("button", { click: cancelLoad }, "Cancel")]);
  const timer = setInterval(() => {
    elapsed.textContent = `Waiting for ${Math.round((Date.now() - startTime) / 1000)} s`;
    if (!progress.isConnected) document.body.append(progress);
  }, 1000);
  const hideProgress = () => {
    clearInterval(timer);
    progress.remove();
  };
  load.signal.addEventListener("abort", hideProgress);
  return hideProgress;
}

/** Returns a function that focuses the successor of the form control that has the focus now. */
function saveFocus() {
  const control = document.activeElement?.closest("form, header") && document.activeElement;
  const name = control?.getAttribute("name");
  const selector = name ? `[name="${CSS.escape(name)}"]` : control?.matches(".primary") ? ".primary" : ".diagram";
  return () => /** @type {HTMLElement | null} */ (document.querySelector(selector))?.focus({ preventScroll: true });
}

/** Returns a function that copies what has been typed since this call into the successors of those inputs. */
function saveTyping() {
  const listInputs = () =>
    [...main.querySelectorAll("form input")].filter((input) => input instanceof HTMLInputElement);
  const values = new Map(listInputs().map((input) => [input, input.value]));
  return () => {
    for (const [earlier, value] of values) {
      const successor = listInputs().find((input) => input.name === earlier.name);
      if (successor && earlier.value !== value) successor.value = earlier.value;
    }
  };
}

/** @param {Page} page */
function mountPage(page) {
  document.title = `${page.title} · Kilntrace`;
  renderHeader(page);
  setChildren(main, page.content);
}

async function showPage() {
  const restoreTyping = saveTyping();
  pendingLoad.abort();
  const { signal } = (pendingLoad = new AbortController());
  const hideProgress = showProgress(pendingLoad);
  main.ariaBusy = "true";
  if (hasTypedTime() && !getRoute().parameters.has("timezone"))
    history.replaceState(history.state, "", buildLink(getRoute().page, { timezone: getTimeZone() }));
  const loadPage = pageLoaders.get(getRoute().page) ?? loadIncidentsPage;
  /** @type {Page} */
  let page = await loadPage(signal).catch((error) => ({
    title: "Error",
    content: [
      createErrorNotice(error),
      error instanceof RequestError &&
        getRoute().parameters.has("model_version") &&
        createElement(
          "a",
          { href: buildLink(getRoute().page, { model_version: "" }) },
          "Open it under the present model",
        ),
    ],
  }));
  if (signal.aborted) return;
  const restoreFocus = saveFocus();
  if (page.loadSuccessor) {
    mountPage(page);
    page = await page.loadSuccessor();
    if (signal.aborted) return;
  }
  hideProgress();
  mountPage(page);
  main.scrollTop = history.state?.scrollTop ?? 0;
  main.ariaBusy = "false";
  restoreTyping();
  restoreFocus();
}

main.addEventListener("scrollend", () => {
  if (main.ariaBusy !== "true") history.replaceState({ ...history.state, scrollTop: main.scrollTop }, "");
});
addEventListener("hashchange", showPage);
await showPage();
