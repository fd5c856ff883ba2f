// Polls /overview and derives rates from its totals. Data reaches the page only as text nodes and
// attribute values, never as markup.

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 5000;
const CHART_WINDOW_S = 120;
const FIGURE_WINDOW_S = 60;
const SMOOTHING_WINDOW_S = 5;
const HOME_STATES = ["idle", "busy", "capped", "gray", "gone", "drained", "quarantined"];
const PLOT = { left: 40, right: 432, top: 8, bottom: 148 };
const NO_VALUE = "–";

let samples = [];

const getElement = (id) => document.getElementById(id);
const setText = (id, text) => (getElement(id).textContent = text);
const sumValues = (values) => Object.values(values).reduce((sum, value) => sum + value, 0);
const formatNumber = (value, digitCount = 0) =>
  Number.isFinite(value)
    ? value.toLocaleString("en", { maximumFractionDigits: digitCount })
    : NO_VALUE;
const formatShare = (share) =>
  Number.isFinite(share) ? `${formatNumber(100 * share, 2)}%` : NO_VALUE;

function createElement(tag, attributes, ...children) {
  const element = ["line", "path", "text"].includes(tag)
    ? document.createElementNS(getElement("rate-chart").namespaceURI, tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function recordSample(overview, homes) {
  const timeS = performance.now() / 1000;
  const hasRestarted = overview.accepted_count < (samples.at(-1)?.accepted ?? 0);
  samples = samples.filter((sample) => !hasRestarted && timeS - sample.timeS <= CHART_WINDOW_S);
  const countHomes = (state) => homes.filter((home) => home.state === state).length;
  samples.push({
    timeS,
    accepted: overview.accepted_count,
    refused: sumValues(overview.refusals),
    moved: sumValues(overview.moves),
    buckets: overview.first_token_buckets,
    ...Object.fromEntries(HOME_STATES.map((state) => [state, countHomes(state)])),
  });
}

// Returns the rates and latencies of the windowS seconds that end at the sample `last`.
function summarizeWindow(last, windowS) {
  const first = samples.find((sample) => last.timeS - sample.timeS <= windowS);
  const computeRate = (key) => (last[key] - first[key]) / (last.timeS - first.timeS);
  const buckets = Object.keys(last.buckets).map((bound) => ({
    boundMs: bound === "+Inf" ? Infinity : 1000 * Number(bound),
    count: last.buckets[bound] - first.buckets[bound],
  }));
  return {
    ...last,
    accepted: computeRate("accepted"),
    refused: computeRate("refused"),
    moved: computeRate("moved"),
    p50: estimateQuantile(buckets, 0.5),
    p99: estimateQuantile(buckets, 0.99),
    onTimeShare: buckets.find((bucket) => bucket.boundMs === 800).count / buckets.at(-1).count,
  };
}

// Interpolates inside a bucket, as Prometheus's histogram_quantile does.
function estimateQuantile(buckets, quantile) {
  const rank = quantile * buckets.at(-1).count;
  const index = buckets.findIndex((bucket) => bucket.count >= rank);
  const [lower, upper] = [buckets[index - 1] ?? { boundMs: 0, count: 0 }, buckets[index]];
  if (upper.boundMs === Infinity) return lower.boundMs;
  const share = (rank - lower.count) / (upper.count - lower.count);
  return lower.boundMs + share * (upper.boundMs - lower.boundMs);
}

function renderChart(name, points, keys) {
  const values = points.flatMap((point) => keys.map((key) => point[key])).filter(Number.isFinite);
  const quarter = Math.max(4, ...values) / 4;
  const magnitude = 10 ** Math.floor(Math.log10(quarter));
  const step = magnitude * [1, 2, 3, 5, 10].find((factor) => factor * magnitude >= quarter);
  const getX = (ageS) => PLOT.right - ((PLOT.right - PLOT.left) * ageS) / CHART_WINDOW_S;
  const getY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / (4 * step);
  const createLabel = (x, y, text) => createElement("text", { x, y, "text-anchor": "end" }, text);
  const grid = [0, 1, 2, 3, 4].flatMap((index) => {
    const y = getY(index * step);
    const line = createElement("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y });
    return [line, createLabel(PLOT.left - 6, y + 4, formatNumber(index * step))];
  });
  const times = [90, 60, 30, 0].map((ageS) =>
    createLabel(getX(ageS) + 6, PLOT.bottom + 18, ageS ? `−${ageS} s` : "now"),
  );
  const paths = keys.map((key) => {
    const commands = points.map((point, index) => {
      if (!Number.isFinite(point[key])) return "";
      const command = Number.isFinite(points[index - 1]?.[key]) ? "L" : "M";
      return `${command}${getX(points.at(-1).timeS - point.timeS)} ${getY(point[key])}`;
    });
    return createElement("path", { class: key, d: commands.join("") });
  });
  getElement(`${name}-chart`).replaceChildren(...grid, ...times, ...paths);
  const legend = keys.map((key) => createElement("li", { class: key }, key));
  getElement(`${name}-legend`).replaceChildren(...legend);
}

function renderTable(id, rows) {
  const createRow = (cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
  getElement(id).replaceChildren(...(rows.length ? rows : [["none", ""]]).map(createRow));
}

function renderHomes(homes) {
  const container = getElement("homes");
  // Cells are updated in place, because replacing one closes its tooltip.
  while (container.children.length > homes.length) container.lastChild.remove();
  homes.forEach((home, index) => {
    const cell = container.children[index] ?? container.appendChild(createElement("span", {}));
    const load = `${home.used_slots} of ${home.allowed_slots} allowed slots, ${home.rtt_ms} ms`;
    cell.className = home.state;
    cell.title = `${home.node_id}: ${home.state}${home.rtt_ms === null ? "" : `, ${load}`}`;
  });
  const createItem = (state) =>
    createElement("li", { class: state }, `${samples.at(-1)[state]} ${state}`);
  getElement("states").replaceChildren(...HOME_STATES.map(createItem));
  const countSlots = (key) => formatNumber(sumValues(homes.map((home) => home[key])));
  setText("homes-title", `${homes.length} homes`);
  setText(
    "slots",
    `Slots: ${countSlots("used_slots")} in use, ${countSlots("allowed_slots")} allowed by ` +
      `power leases, ${countSlots("slots")} installed`,
  );
}

function renderTables(overview) {
  for (const key of ["outcomes", "refusals", "moves"]) {
    const counts = Object.entries(overview[key]).filter(([, count]) => count > 0);
    counts.sort((left, right) => right[1] - left[1]);
    renderTable(key, counts.map(([name, count]) => [name, formatNumber(count)]));
  }
  const journal = overview.journal ?? {};
  const formatMebibytes = (byteCount) => formatNumber(byteCount / 2 ** 20);
  renderTable("journal", [
    ["State", overview.is_journal_available ? "available" : "unavailable"],
    ["Routers with a session", formatNumber(overview.readiness.router_count)],
    ["Size, MiB", `${formatMebibytes(journal.used_bytes)} of ${formatMebibytes(journal.quota_bytes)}`],
    ["Oldest unexported usage, s", formatNumber(journal.unexported_age_s)],
  ]);
}

function renderHealth(text) {
  setText("health", text);
  getElement("health").classList.toggle("ready", text === "Ready");
}

function renderOverview(overview) {
  const { readiness } = overview;
  const homes = overview.homes.filter((home) => home.metro === readiness.metro);
  recordSample(overview, homes);
  setText("identity", `Metro ${readiness.metro} · router ${readiness.router_id}`);
  if (overview.is_draining) renderHealth("Draining");
  else if (!overview.is_journal_available) renderHealth("Journal unavailable");
  else renderHealth(readiness.is_ready ? "Ready" : "Not ready");
  const minute = summarizeWindow(samples.at(-1), FIGURE_WINDOW_S);
  setText("accepted", formatNumber(minute.accepted, 1));
  setText("on-time", formatShare(minute.onTimeShare));
  setText("latency", `${formatNumber(minute.p50)} / ${formatNumber(minute.p99)}`);
  setText("refused", formatShare(minute.refused / (minute.refused + minute.accepted)));
  setText("streams", formatNumber(overview.stream_count));
  setText("requests", `${formatNumber(readiness.request_count)} unfinished requests`);
  const points = samples.map((sample) => summarizeWindow(sample, SMOOTHING_WINDOW_S));
  renderChart("latency", points, ["p50", "p99"]);
  renderChart("rate", points, ["accepted", "refused", "moved"]);
  renderChart("home", points, ["capped", "gray", "gone"]);
  renderHomes(homes);
  renderTables(overview);
}

async function refreshPage() {
  const main = document.querySelector("main");
  const token = sessionStorage.getItem("token");
  getElement("sign-in").hidden = Boolean(token);
  if (!token) {
    main.hidden = true;
    renderHealth("Signed out");
    return;
  }
  try {
    const response = await fetch("overview", {
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
    });
    if (response.status === 401) {
      sessionStorage.removeItem("token");
      setText("sign-in-error", "This router does not accept that token.");
      return;
    }
    renderOverview(await response.json());
    main.hidden = false;
    main.classList.remove("stale");
  } catch (error) {
    console.warn(error);
    renderHealth("Router unreachable");
    main.classList.add("stale");
  }
}

// A fragment is never sent to the server, and this keeps it out of the address bar.
function storeFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname);
  }
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  setText("sign-in-error", "");
  event.target.reset();
});
addEventListener("hashchange", storeFragmentToken);
storeFragmentToken();
for (;;) {
  await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
