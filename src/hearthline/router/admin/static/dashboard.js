// Polls /fleet and renders it. Data reaches the page only as text nodes and attribute values, never
// as markup.

const POLL_INTERVAL_MS = 1500;
const FETCH_TIMEOUT_MS = 4500;
const MAX_AGE_MS = POLL_INTERVAL_MS + FETCH_TIMEOUT_MS;
const HISTORY_POLL_INTERVAL_MS = 30000;
const SEARCH_DELAY_MS = 200;
const PLOT = { left: 44, top: 8, bottom: 148 };
const NO_VALUE = "–";

const MISS_CAUSES = {
  busy: "Refused: no GPU in time",
  unavailable: "Refused: 503",
  tenant_limit: "Refused: tenant's limit",
  long_deadline: "Late, within its deadline",
  late_router: "Late: router",
  late_placement: "Late: placement",
  late_network: "Late: home's link",
  late_home: "Late: queue and prefill",
  late_journal: "Late: journal",
  late_move: "Late: moved",
  late_other: "Late: other",
  cut: "Cut: moved",
  router_lost: "Cut: router died",
  failed: "Failed",
};

let updatedAt = 0;
let cleanHistory = null;

const getElement = (id) => document.getElementById(id);
const main = document.querySelector("main");
const setText = (id, text) => (getElement(id).textContent = text);
const getMetro = () => new URLSearchParams(location.search).get("metro") ?? "";
const formatNumber = (value, digitCount = 0) =>
  Number.isFinite(value)
    ? value.toLocaleString("en", { maximumFractionDigits: digitCount })
    : NO_VALUE;
const formatShare = (share) => {
  if (share > 1e-12 && share < 0.00005) return "<0.01%";
  return Number.isFinite(share) ? `${formatNumber(100 * share, 2)}%` : NO_VALUE;
};
const formatCounts = (counts, separator) =>
  Object.entries(counts)
    .filter(([, count]) => count)
    .map(([name, count]) => `${formatNumber(count)}${separator}${name}`)
    .join(", ") || "none";

class ResponseError extends Error {}

async function fetchJson(path, parameters = {}) {
  const token = sessionStorage.getItem("token");
  // `fetch` throws for some characters in a header, and no valid token has them.
  const response = await fetch(`${path}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${token?.replace(/[^ -~]/g, "?")}` },
    signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
  });
  if (response.status === 401 && token === sessionStorage.getItem("token")) {
    sessionStorage.removeItem("token");
    setText("sign-in-error", "This router does not accept that token.");
    refreshPage();
  }
  if (!response.ok) throw new ResponseError(await response.text());
  return response.json();
}

function createElement(tag, attributes, ...children) {
  const element = ["line", "path", "text"].includes(tag)
    ? document.createElementNS(getElement("rate-chart").namespaceURI, tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createRow = (cells, className = "") =>
  createElement("tr", { class: className }, ...cells.map((cell) => createElement("td", {}, cell)));

// Keeps each unchanged child, so that a selection of its text survives a poll.
function updateChildren(id, children) {
  const parent = getElement(id);
  while (parent.children.length > children.length) parent.lastChild.remove();
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) parent.append(child);
    else if (!current.isEqualNode(child)) current.replaceWith(child);
  });
}

// Points are newest first. An axis of percentages ends at 100, and any other starts at 0.
function renderChart(name, points, intervalS, keysByLabel, isPercent = false) {
  const series = Object.entries(keysByLabel);
  const values = points.flatMap((point) => series.map(([, key]) => point?.[key] ?? NaN));
  const distances = values.filter(Number.isFinite).map((value) => (isPercent ? 100 - value : value));
  const quarter = Math.max(isPercent ? 1 : 4, ...distances) / 4;
  const magnitude = 10 ** Math.floor(Math.log10(quarter));
  const factors = isPercent ? [1, 2.5, 5, 10] : [1, 2, 3, 5, 10];
  const step = magnitude * factors.find((factor) => factor * magnitude >= quarter);
  const lowest = isPercent ? 100 - 4 * step : 0;
  const right = getElement(`${name}-chart`).clientWidth - 8;
  const sampledS = intervalS * points.findLastIndex(Boolean);
  const [unitS, unit] = intervalS < 60 ? [60, "min"] : sampledS < 172800 ? [3600, "h"] : [86400, "d"];
  const windowS = Math.max(1, Math.ceil(sampledS / (2 * unitS))) * 2 * unitS;
  const getX = (ageS) => right - ((right - PLOT.left) * ageS) / windowS;
  const getY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * (value - lowest)) / (4 * step);
  const createLabel = (x, y, text) => createElement("text", { x, y, "text-anchor": "end" }, text);
  const grid = [0, 1, 2, 3, 4].flatMap((index) => {
    const [y, ageS] = [getY(lowest + index * step), (index * windowS) / 4];
    return [
      createElement("line", { x1: PLOT.left, x2: right, y1: y, y2: y }),
      createLabel(PLOT.left - 6, y + 4, formatNumber(lowest + index * step, 2)),
      createLabel(getX(ageS) + 6, PLOT.bottom + 18, ageS ? `−${ageS / unitS} ${unit}` : "now"),
    ];
  });
  const paths = series.map(([label, key]) => {
    const commands = points.map((point, index) => {
      if (!Number.isFinite(point?.[key])) return "";
      const position = `${getX(index * intervalS)} ${getY(point[key])}`;
      return Number.isFinite(points[index - 1]?.[key]) ? `L${position}` : `M${position}h0`;
    });
    return createElement("path", { class: label, d: commands.join("") });
  });
  updateChildren(`${name}-chart`, [...grid, ...paths]);
  const legend = series.map(([label]) => createElement("li", { class: label }, label));
  if (!isPercent) updateChildren(`${name}-legend`, legend);
}

function renderCleanShare(fleet) {
  const createPoint = (clean) => (clean?.stream_count ? { percent: 100 * clean.share } : null);
  const keys = { clean: "percent" };
  const points = fleet.history.map((traffic) => createPoint(traffic?.clean));
  renderChart("clean", points, fleet.history_interval_s, keys, true);
  renderChart("history", (cleanHistory?.hours ?? []).map(createPoint), 3600, keys, true);
  const missing = cleanHistory?.unreachable_metros.join(", ");
  setText("history-note", cleanHistory ? missing && `without ${missing}` : "no data");
  const periods = [fleet.traffic?.clean, cleanHistory?.last_day, cleanHistory?.last_30_days];
  setText("clean", formatShare(periods[0]?.share));
  setText("clean-periods", `${formatShare(periods[2]?.share)} in 30 days`);
  const causes = new Set(periods.flatMap((period) => Object.keys(period?.miss_shares ?? {})));
  const createShareRow = (label, getShare) =>
    createRow([label, ...periods.map((each) => formatShare(each?.stream_count ? getShare(each) : null))]);
  updateChildren("misses", [
    createRow(["", "1 min", "24 h", "30 d"]),
    ...[...causes].map((cause) =>
      createShareRow(MISS_CAUSES[cause] ?? cause, (period) => period.miss_shares[cause] ?? 0),
    ),
    createShareRow("All causes", (period) => 1 - period.share),
  ]);
}

function createMetroPanel(metro) {
  const { traffic, journal, homes } = metro;
  const rows = metro.routers.map(({ router_id, state, release, stream_count }) => {
    const parts = [state, stream_count === null ? "" : `${stream_count} streams`, release];
    const className = state === "ready" ? "" : "failed";
    return createRow([router_id, parts.filter(Boolean).join(", ")], className);
  });
  if (traffic) {
    const size = journal && `${formatShare(journal.used_bytes / journal.quota_bytes)} full`;
    const voters = metro.replica_count && `${metro.voter_count} of ${metro.replica_count} replicas`;
    const hasFailed = !journal || metro.voter_count < metro.replica_count;
    const text = [size ?? "unavailable", voters].filter(Boolean).join(", ");
    rows.unshift(createRow(["Journal", text], hasFailed ? "failed" : ""));
  } else {
    rows.push(createRow(["Routers", "no answer"], "failed"));
  }
  if (traffic?.clean.stream_count) {
    rows.unshift(createRow(["Clean streams", formatShare(traffic.clean.share)]));
  }
  if (traffic && (!metro.is_entry || Object.values(homes.states).some(Boolean))) {
    const rate = formatNumber(traffic.accepted_per_s, 1);
    rows.unshift(
      createRow(["Requests", `${rate}/s, ${formatShare(traffic.refused_share ?? 0)} refused`]),
      createRow(["Homes", formatCounts(homes.states, " ")]),
      createRow(["Agents", formatCounts(homes.releases, " on ")]),
    );
  }
  const link = createElement("a", { href: `?metro=${encodeURIComponent(metro.name)}` }, metro.name);
  return createElement(
    "div",
    { class: `panel metro ${metro.problems.length ? "gone" : "busy"}` },
    createElement("h2", {}, link, metro.is_entry ? " (entry)" : ""),
    createElement("table", {}, ...rows),
  );
}

function renderHomeTotals({ states, slots }) {
  const counts = Object.entries(states).filter(([, count]) => count);
  const createItem = ([state, count]) =>
    createElement("li", { class: state }, `${formatNumber(count)} ${state}`);
  const createSegment = ([state, count]) => {
    const segment = createElement("span", { class: state });
    segment.style.flexGrow = count;
    return segment;
  };
  updateChildren("states", counts.map(createItem));
  updateChildren("state-bar", counts.map(createSegment));
  const homeCount = counts.reduce((sum, [, count]) => sum + count, 0);
  setText("homes-title", `Homes: ${formatNumber(homeCount)}`);
  setText("slots", formatNumber(slots.used));
  setText("slot-limits", `${formatNumber(slots.allowed)} of ${formatNumber(slots.installed)} allowed`);
}

function renderHealth(text, problems) {
  setText("health", text);
  document.title = `${text} · Hearthline`;
  getElement("health").classList.toggle("ready", text === "Healthy");
  getElement("problems").hidden = !problems.length;
  updateChildren("problems", problems.map((problem) => createElement("li", {}, problem)));
}

function renderFleet(fleet) {
  const { metros, traffic } = fleet;
  updatedAt = Date.now();
  main.hidden = getElement("scope").hidden = false;
  const problems = metros.flatMap(({ name, problems }) => problems.map((p) => `${name}: ${p}`));
  renderHealth(problems.length ? "Unhealthy" : "Healthy", problems);
  const options = metros.map(({ name }) => new Option(name, name));
  updateChildren("scope", [new Option("Fleet", ""), ...options]);
  getElement("scope").value = getMetro();
  setText("accepted", formatNumber(traffic?.accepted_per_s, 1));
  setText("refused", formatShare(traffic?.refused_share));
  setText("on-time", formatShare(traffic?.on_time_share));
  const latencies = [traffic?.first_token_p50_ms, traffic?.first_token_p99_ms];
  setText("latency", latencies.map((latencyMs) => formatNumber(latencyMs)).join(" / "));
  setText("unauthorized", formatNumber(traffic?.unauthorized_per_s, 2));
  const selected = metros.filter(({ name }) => ["", name].includes(getMetro()));
  selected.sort((left, right) => right.problems.length - left.problems.length);
  updateChildren("metros", selected.map(createMetroPanel));
  setText("flex", formatNumber(fleet.flex_request_count));
  const [running, lines] = [fleet.homes.slots.flex, fleet.batch_line_count].map((n) => formatNumber(n));
  setText("flex-slots", `${running} running, ${lines} batch lines`);
  renderCleanShare(fleet);
  const { history: points, history_interval_s: intervalS } = fleet;
  renderChart("rate", points, intervalS, {
    moved: "moved_per_s",
    refused: "refused_per_s",
    accepted: "accepted_per_s",
  });
  const latencyKeys = { p50: "first_token_p50_ms", p99: "first_token_p99_ms" };
  renderChart("latency", points, intervalS, latencyKeys);
  renderHomeTotals(fleet.homes);
  for (const id of ["outcomes", "refusals", "moves"]) {
    const rows = Object.entries(fleet.rates)
      .filter(([name]) => name.startsWith(`${id}:`))
      .sort((left, right) => right[1] - left[1])
      .map(([name, rate]) => createRow([name.slice(id.length + 1), formatNumber(rate, 2)]));
    updateChildren(id, rows.length ? rows : [createRow([traffic ? "none" : NO_VALUE, ""])]);
  }
}

function hideFigures(cause) {
  main.hidden = true;
  const since = updatedAt ? ` since ${new Date(updatedAt).toLocaleTimeString()}` : "";
  renderHealth("No data", [`No figures${since}: ${cause}.`]);
}

function renderResults(note, rows = [], className = "") {
  setText("result-note", note);
  getElement("results").className = className;
  updateChildren("results", rows);
}

function renderHomes(page) {
  const rows = page.homes.map((home) => {
    const isLinked = home.rtt_ms !== null;
    const flex = home.flex_slots ? ` ${home.flex_slots} flex,` : "";
    const slots = `${home.used_slots} used,${flex} ${home.allowed_slots} of ${home.slots} allowed`;
    const link = isLinked ? [slots, `${formatNumber(home.rtt_ms)} ms`] : ["", ""];
    const cells = [home.node_id, home.state, home.reason, home.metro, home.release, ...link];
    return createRow(cells, home.state);
  });
  const missing = page.unreachable_metros.join(", ");
  const note = `${rows.length} of ${formatNumber(page.match_count)} matching homes`;
  renderResults(missing ? `${note}. No answer from ${missing}` : note, rows, "homes");
}

function renderRequest(request) {
  const parts = Object.entries(request.first_token_parts_ms).map((part) => part.join(" "));
  const rows = [
    ["Status", request.status],
    ["Tenant", request.tenant],
    ["Model", `${request.model}, ${request.mode}, deadline ${request.deadline_ms} ms`],
    ["Prompt", `${formatNumber(request.prompt_tokens)} tokens`],
    ["Accepted", new Date(1000 * request.created_at).toISOString()],
    ["First token", parts.length ? `${request.first_token_ms} ms: ${parts.join(", ")}` : "not recorded"],
    ...request.abandoned_attempts.map((lost) => [
      `Attempt ${lost.attempt}`,
      `${lost.node_id ?? NO_VALUE}, abandoned: ${lost.cause}`,
    ]),
    [`Attempt ${request.attempt}`, request.node_id ?? NO_VALUE],
  ];
  renderResults(request.request_id, rows.map((cells) => createRow(cells)));
}

// Returns a function that polls after delayMs, and discards the results of earlier polls.
function createPoller(fetchResult, renderResult, renderError, intervalMs = POLL_INTERVAL_MS) {
  let timer;
  let generation = 0;
  async function runPoll() {
    if (!sessionStorage.getItem("token") || document.hidden) return;
    const [ownGeneration, startedAt] = [generation, Date.now()];
    try {
      const result = await fetchResult();
      const isFresh = Date.now() - startedAt < MAX_AGE_MS; // The device may have slept.
      if (ownGeneration === generation && isFresh) renderResult(result);
    } catch (error) {
      console.warn(error);
      const cause = error instanceof ResponseError ? error.message : "this router is unreachable";
      if (ownGeneration === generation) renderError(cause);
    }
    if (ownGeneration === generation) schedulePoll(intervalMs);
  }
  function schedulePoll(delayMs) {
    generation += 1;
    clearTimeout(timer);
    timer = setTimeout(runPoll, delayMs);
  }
  return schedulePoll;
}

const scheduleFleetPoll = createPoller(
  () => fetchJson("fleet", { metro: getMetro() }),
  renderFleet,
  hideFigures,
);
const scheduleHistoryPoll = createPoller(
  () => fetchJson("clean-history", { metro: getMetro() }),
  (result) => (cleanHistory = result),
  () => (cleanHistory = null),
  HISTORY_POLL_INTERVAL_MS,
);
const scheduleSearchPoll = createPoller(
  () => {
    const search = getElement("search").value.trim();
    return search.startsWith("req_")
      ? fetchJson(`requests/${encodeURIComponent(search)}`)
      : fetchJson("homes", { search, metro: getMetro() });
  },
  (result) => (result.homes ? renderHomes(result) : renderRequest(result)),
  renderResults,
);

function expireFigures() {
  if (main.hidden || Date.now() - updatedAt <= MAX_AGE_MS) return;
  hideFigures("waiting for an answer");
  renderResults("");
}

function refreshPage() {
  // A fragment is never sent to the server, and this keeps it out of the address bar.
  const fragmentToken = new URLSearchParams(location.hash.slice(1)).get("token");
  if (fragmentToken) {
    sessionStorage.setItem("token", fragmentToken);
    history.replaceState(null, "", location.pathname + location.search);
  }
  const isSignedIn = Boolean(sessionStorage.getItem("token"));
  getElement("sign-in").hidden = isSignedIn;
  if (!isSignedIn) {
    main.hidden = getElement("scope").hidden = true;
    renderHealth("Signed out", []);
  }
  expireFigures();
  scheduleFleetPoll(0);
  scheduleHistoryPoll(0);
  scheduleSearchPoll(0);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  setText("sign-in-error", "");
  event.target.reset();
  refreshPage();
});
getElement("scope").addEventListener("change", ({ target }) => {
  location.search = new URLSearchParams({ metro: target.value });
});
getElement("search").addEventListener("input", () => scheduleSearchPoll(SEARCH_DELAY_MS));
addEventListener("hashchange", refreshPage);
document.addEventListener("visibilitychange", refreshPage);
setInterval(expireFigures, 500);
refreshPage();
