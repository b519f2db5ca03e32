// Draws the overview, a function for each panel, and keeps it fresh. docs/reference/status.md lists its keys.

const POLL_MS = 1000, CUT_OFF_MS = 5000, GIVE_UP_MS = 60000;
const MOST_TILES = 16, MOST_NAMED = 4;
const STAGES = [
  ["Simulation", "simulation"], ["Copying", "copying", "ring"], ["Network", "network"],
  ["Buffers", "buffers", "max_age"], ["Training", "training", "straggler", "loop"], ["Gradient exchange", "exchange", "disk"],
];
const MARKS = { training: "", waiting: "", late: "!", catching_up: "↑", gone: "×", finished: "" };
const REASONS = {
  keep_rate: ["shed", "shed by the ranks"], run_ended: ["shed", "after the stop"],
  thinned: ["shed", "shed by the stagers"],
  buffer_full: ["shed", "evicted unseen"], too_old: ["shed", "over max_age_s"],
  deadline: ["waste", "no time to copy"], ring_full: ["waste", "no room to copy"],
  no_target: ["shed", "no later step"], target_dropped: ["waste", "later step not copied"],
  held_out_overlap: ["shed", "window partly held out"], lagged: ["waste", "behind another run"],
  piece_dropped: ["waste", "a box was not copied"], piece_missing: ["critical", "a box never came"],
  boxes_differ: ["critical", "boxes do not fit"],
  skipped: ["waste", "batch skipped"], non_finite: ["critical", "gradient refused"],
  forgotten: ["warning", "its step was forgotten"],
  fatal: ["critical", "killed its trainers"], fatal_put: ["critical", "its put killed trainers"],
  too_large: ["critical", "too large for a trainer node"],
  no_feeder: ["critical", "no feeder read it"], other_release: ["critical", "of another release"],
  corrupt: ["critical", "damaged in the ring"], lost: ["critical", "its node died"],
  link_lost: ["critical", "its link broke"], rolled_back: ["critical", "undone by a restore"],
};

const $ = (selector) => document.querySelector(selector);
const put = (selector, ...children) => $(selector).replaceChildren(...children.flat().filter(Boolean));
const figure = (value, label, style = "") => html("div", {}, html("b", { style }, value), html("small", {}, label));
const swatch = (colour) => html("i", { class: "swatch", style: `background: var(--${colour})` });
const slab = (colour, size) => size > 0 && html("i", { style: `flex: ${size} 0 2px; background: var(--${colour})` });
const mark = (state) => html("i", { class: `cell ${state}` }, MARKS[state]);
const words = (key) => key.replace("_", " ");
const prose = (text) => text.split("`").map((part, n) => (n % 2 ? html("code", {}, part) : part));

function drawVerdict({ level, headline, sentence, incidents, bottleneck }) {
  $("#verdict").className = level;
  const lead = `${headline}: `.split(/(\(.*\))/).map((part, n) => (n % 2 ? html("span", {}, part) : part));
  put("#sentence", html("b", {}, lead), prose(sentence.slice(headline.length + 2)));
  put("#incidents", incidents.map(({ sentence }) => {
    const [what] = sentence.split(":");
    return html("li", {}, html("b", {}, what), prose(sentence.slice(what.length)));
  }));
  put("#stages", bottleneck && level !== "critical" && STAGES.map(([name, ...codes]) =>
    codes.includes(bottleneck) ? html("li", { class: "limit" }, `${name}: the bottleneck`) : html("li", {}, name)));
  document.title = `${headline} · Headrace`;
  const colour = getComputedStyle($("#verdict")).borderLeftColor;
  const dot = svg("svg", { viewBox: "0 0 2 2" }, svg("circle", { cx: 1, cy: 1, r: 1, fill: colour }));
  $("#icon").href = `data:image/svg+xml,${encodeURIComponent(new XMLSerializer().serializeToString(dot))}`;
}

function drawBlocks({ blocks: { points, limit_ms, unexcused_ms, steps_each }, max_block_ms }) {
  const alarm = (ms) => (Math.min(ms, unexcused_ms) > limit_ms ? "color: var(--critical)" : "");
  const last = points.at(-1);
  put("#blocks small", `by its worst rank in each ${steps_each > 1 ? `${whole(steps_each)} steps` : "step"}`);
  put("#blocks .figures",
    last && figure(`${digits(last[1])} ms`, `step ${whole(last[0])}`, alarm(last[1])),
    figure(`${digits(max_block_ms)} ms`, "worst of the run", alarm(max_block_ms)),
    max_block_ms > limit_ms ? figure(`${digits(unexcused_ms)} ms`, "less waits for a core", alarm(unexcused_ms)) : undefined);
  if (!last) return put("#blocks .chart", html("p", {}, "No step yet"));
  // Blocks far below the limit would be a flat line, and those near it must be told apart.
  const log = points.filter(([, ms]) => ms > limit_ms / 10).length < points.length / 2;
  const [first, low, high] = [points[0][0], log ? 0.1 : 0, Math.max((log ? 2 : 1.2) * limit_ms, 1.1 * max_block_ms)];
  const gap = Math.max((last[0] - first) / points.length, 1);
  const plot = frame($("#blocks .chart"), [first - gap, last[0] + gap], [low, high], log);
  (log ? logTicks(low, high) : linearTicks(low, high, 4)).forEach((ms) => plot.rule(ms, ms < 1000 ? `${digits(ms)} ms` : `${digits(ms / 1000)} s`));
  plot.countAlong(first, last[0]);
  const room = plot.x(gap) - plot.x(0), width = room > 4 ? Math.min(18, 0.75 * room) : Math.max(1, room);
  for (const [step, ms, rank] of points) {
    const top = plot.y(Math.max(ms, 1.2 * low));
    plot.add("rect", {
      x: plot.x(step) - width / 2, y: top, width, height: plot.bottom - top, "shape-rendering": "crispEdges",
      fill: `var(--${ms > limit_ms ? "critical" : "flight"})`,
      "data-tip": `Step ${whole(step)}: rank ${rank} was blocked for ${digits(ms)} ms`,
    });
  }
  const y = plot.y(limit_ms);
  plot.add("line", { x1: plot.left, x2: plot.right, y1: y, y2: y, stroke: "var(--critical)", "stroke-width": 1.5, "stroke-dasharray": "6 4" });
  plot.add("text", { x: plot.right, y: y - 5, "text-anchor": "end", style: "fill: var(--critical); font-weight: 650" }, `${limit_ms} ms limit`);
}

function drawLedger({ samples, rates, exact, phase, at_least, lost_processes, losses_age_s }) {
  const age = (reason) => (/^(link_)?lost$/.test(reason) && losses_age_s >= 1 ? `, as of ${whole(losses_age_s)} s ago` : "");
  const drops = Object.entries(samples.dropped).filter(([, n]) => n !== 0).sort((a, b) => b[1] - a[1]);
  const rows = [
    ["used", "used", "", samples.used],
    samples.held_out && ["held", "held out", "never trained on", samples.held_out],
    ["flight", "in flight", "", samples.in_flight],
    ...drops.map(([reason, n]) => [REASONS[reason]?.[0] ?? "waste", `dropped: ${reason}`,
      n === null ? `${whole(lost_processes)} process(es) lost, see --exact` : (REASONS[reason]?.[1] ?? "") + age(reason), n]),
    samples.open && ["waste", "open", "records never left their node", samples.open],
    [samples.unaccounted ? "critical" : "rule", "unaccounted", "", samples.unaccounted],
  ].filter(Boolean);
  put("#ledger h2 small", exact ? "from the ledger" : "the keeper's running totals");
  put("#ledger .figures",
    figure(count(samples.offered), at_least ? "offered, at least" : "offered"), figure(count(samples.staged), "staged"),
    figure(bytesRate(rates.used_bytes_s), phase === "closed" ? "used, on average" : "used"));
  put("#ledger .stack", rows.map(([colour, , , n]) => slab(colour, n)));
  put("#ledger table", rows.map(([colour, name, note, n]) =>
    html("tr", { class: name === "unaccounted" && n ? "bad" : "" },
      html("td", {}, swatch(colour), `${name} `, html("small", {}, note)),
      html("td", {}, n === null ? "unknown" : whole(n)),
      html("td", {}, n === null ? "" : percent(Math.min(1, n / (samples.offered || 1)))))));
}

function listSteps(ranges) {
  const each = ranges.map(([first, last]) => (last > first ? `${first}–${last}` : `${first}`));
  return (each.length > 4 ? [...each.slice(0, 2), "…", each.at(-1)] : each).join(", ");
}

function drawLoss({ curves, loss, held_out_loss, held_out_steps = [], scores = {}, version, committed, copies, copies_in_words }) {
  const covered = listSteps(held_out_steps);
  const numbered = (n) => (n < 0 ? "–" : whole(n));
  const least = copies?.independent, most = copies?.independent_at_most;
  const independent = !copies ? "unknown" : least < most ? `${least} to ${most}` : `${least}`;
  put("#loss h2 small", curves.versions_each > 1 ? `mean of each ${whole(curves.versions_each)} versions` : "by version");
  put("#loss .figures",
    figure(digits(loss), "training", "color: var(--waiting)"),
    figure(digits(held_out_loss), covered ? `held out, steps ${covered}` : "held out", "color: var(--held)"),
    ...Object.entries(scores).map(([name, { value }]) => figure(digits(value), name, "color: var(--held)")),
    figure(numbered(version), "version"), figure(numbered(committed), "committed"),
    html("div", { title: copies_in_words }, figure(independent, "independent copies")));
  const losses = [...curves.training, ...curves.held_out].map(([, value]) => value);
  if (!losses.length) return put("#loss .chart", html("p", {}, "No version yet"));
  const { range, log, ticks } = fitted(losses, 5);
  const plot = frame($("#loss .chart"), [0, version], range, log);
  ticks.forEach((tick) => plot.rule(tick, tickText(tick, ticks)));
  plot.countAlong();
  const upright = (at, colour, label, y) => {
    const x = plot.x(at), side = x > plot.left + 80 ? -1 : 1;
    plot.add("line", { x1: x, x2: x, y1: plot.top, y2: plot.bottom, stroke: colour, "stroke-dasharray": "3 3" });
    plot.add("text", { x: x + 5 * side, y, "text-anchor": side < 0 ? "end" : "start", style: `fill: ${colour}` }, label);
  };
  curves.restores.forEach((at) => upright(at, "var(--critical)", "restore", plot.top + 22));
  if (committed > 0) upright(committed, "var(--soft)", "committed", plot.top + 8);
  for (const [points, colour, width] of [[curves.training, "var(--waiting)", 1.3], [curves.held_out, "var(--held)", 2.2]]) {
    const path = points.map(([at, value]) => [plot.x(at), plot.y(value)]);
    plot.add("polyline", { points: path.join(" "), fill: "none", stroke: colour, "stroke-width": width, "stroke-linejoin": "round" });
    if (path.length) plot.add("circle", { cx: path.at(-1)[0], cy: path.at(-1)[1], r: 3, fill: colour });
  }
}

function drawRuns({ runs = [] }) {
  $("#runs").hidden = !runs.length;
  put("#runs .figures", runs.map(({ run, phase, version, held_out_loss, held_out_steps }) => {
    const covered = listSteps(held_out_steps ?? []);
    const label = [run.split("/").pop(), phase, version > 0 && `version ${version}`, covered && `steps ${covered}`];
    return figure(digits(held_out_loss), label.filter(Boolean).join(", "), "color: var(--held)");
  }));
}

function drawTrainers({ grid, trainer_states }) {
  const all = grid.flat(), named = all.length <= MOST_TILES, box = $("#trainers .grid");
  put("#trainers h2 small", `${whole(all.length)} in ${grid.length} group${grid.length === 1 ? "" : "s"}`);
  put("#trainers .legend", Object.entries(trainer_states).filter(([, n]) => n).map(([state, n]) =>
    html("span", {}, mark(state), html("b", {}, whole(n)), ` ${words(state)}`)));
  // The largest cells with which whole groups, side by side, fit a panel of the usual height.
  const widest = Math.max(1, ...grid.map((group) => group.length));
  const across = (size) => Math.floor((box.clientWidth + 8) / (widest * (size + 1) + 7));
  const height = (size) => Math.ceil(grid.length / across(size)) * (size + 2);
  const size = [28, 24, 20, 17, 15, 13, 12, 11].find((each) => height(each) <= 230) ?? 10;
  box.className = named ? "grid named" : "grid";
  box.style = named ? "--between: 5px; --within: 5px" : `--size: ${size}px; --between: 2px 8px; --within: 1px`;
  put("#trainers .grid", grid.map((group) => html("div", { class: "group" }, group.map(({ name, node, state, why, version, compute_ms }) => {
    const tip = `${name} on ${node}: ${words(state)}${why && ` (${why})`}; version ${whole(version)}, ${whole(compute_ms)} ms a batch`;
    const face = named ? [html("span", {}, name), html("small", {}, state === "training" ? `${whole(compute_ms)} ms a batch` : words(state))] : MARKS[state];
    return html("i", { class: `cell ${state}`, "data-name": name, "data-tip": tip }, face);
  }))));
  const amiss = ["late", "gone", "catching_up"].flatMap((state) => all.filter((cell) => cell.state === state));
  const shown = amiss.slice(0, amiss.length > MOST_NAMED ? MOST_NAMED - 1 : MOST_NAMED);
  put("#trainers .amiss",
    shown.map(({ name, node, state, why }) => html("li", {}, mark(state), html("b", {}, name), ` on ${node}: ${why}`)),
    amiss.length > shown.length && html("li", {}, html("small", {}, `and ${whole(amiss.length - shown.length)} more: point at a cell`)));
}

function drawMembers({ members, phase }) {
  $("#map .figures").hidden = !members;
  put("#map .figures", Object.entries(members ?? {}).filter(([, { count }]) => count).map(([state, { count, first }], n) => {
    const name = state === "running" && phase === "closed" ? "unfinished" : words(state);
    const shown = figure(whole(count), n ? name : `member${count === 1 ? "" : "s"} ${name}`, state === "failed" ? "color: var(--critical)" : "");
    shown.dataset.tip = first.join(", ") + (count > first.length ? ", …" : "");
    return shown;
  }));
}

function drawMap({ map: { shows, steps, steps_each, ranks, members, shares, full_scale } }) {
  const [noun, bands] = members ? ["Member", members] : ["Rank", ranks];
  put("#map h2 span", shows === "kept" ? "What was kept" : "What was trained on");
  put("#map h2 small", `by ${noun.toLowerCase()} and simulation step`);
  const ramp = html("i", { class: "ramp", style: `background: linear-gradient(90deg, ${RAMP.map((rgb) => `rgb(${rgb})`)})` });
  put("#map .legend", html("span", {}, "0"), ramp, html("span", {}, `${percent(full_scale)}${full_scale < 1 ? " or more" : ""} of what was offered`));
  if (!steps.length) return put("#map .chart", html("p", {}, "No step yet"));
  const plot = frame($("#map .chart"), [0, steps.length], [ranks.length, 0]);
  const span = (noun, first, last) => (first === last ? `${noun} ${whole(first)}` : `${noun}s ${whole(first)}–${whole(last)}`);
  shares.forEach((row, r) => row.forEach((share, c) => plot.add("rect", {
    x: plot.x(c), y: plot.y(r), width: plot.x(1) - plot.x(0), height: plot.y(1) - plot.y(0),
    fill: share === null ? "var(--rule)" : shade(share / full_scale), "shape-rendering": "crispEdges",
    "data-tip": `${span(noun, ...bands[r])}, ${span("step", steps[c], steps[c] + steps_each - 1)}: ${share === null ? "nothing on record" : `${percent(share)} ${shows}`}`,
  })));
  linearTicks(0, steps.length - 1, 5, 1).forEach((c) => plot.below(plot.x(c + 0.5), whole(steps[c])));
  bands.forEach(([first], r) => r % Math.ceil(ranks.length / 8) || first === bands[r - 1]?.[0] || plot.beside(plot.y(r + 0.5), whole(first)));
}

function drawPlumbing({ time_shares, buffers, sockets }) {
  const parts = PHASES.map(([key, colour, name]) => [colour, name, time_shares[key]]).filter(([, , share], n) => n < 2 || share);
  put("#plumbing .stack", parts.map(([colour, , share]) => slab(colour, 100 * share)));
  put("#plumbing .legend", parts.map(([colour, name, share]) => html("span", {}, swatch(colour), html("b", {}, percent(share)), ` ${name}`)));
  put("#plumbing .meters", Object.entries(buffers).flatMap(([name, { mb, mean, fullest, on }]) => [
    html("span", {}, name),
    html("div", { class: "meter", "data-tip": `The fullest is ${on}, at ${percent(fullest)}` },
      html("i", { style: `width: ${100 * Math.min(1, mean)}%` }), html("i", { style: `left: ${100 * Math.min(1, fullest)}%` })),
    html("small", {}, `${percent(mean)} of ${mb.toLocaleString("en")} MB`),
  ]));
  put("#plumbing .figures", Object.entries(sockets).map(([role, { now, peak }]) => figure(whole(now), `${role}, peak ${peak}`)));
}

let seen = null, heardAt = Date.now(), refused = false;

function draw() {
  if (!seen) return;
  put("#run", seen.run.split("/").slice(-2).join("/"));
  drawVerdict(seen.verdict);
  $("main").hidden = !seen.as_of;
  // Charts take the room that the other panels leave.
  if (seen.as_of) [drawRuns, drawLedger, drawTrainers, drawPlumbing, drawMembers, drawBlocks, drawLoss, drawMap, drawClock, drawPhases].forEach((panel) => panel(seen));
  drawFreshness();
}

// Runs on a timer of its own, since a request to a server that is frozen never fails.
function drawFreshness() {
  const silentMs = Date.now() - heardAt, cutOff = silentMs > CUT_OFF_MS;
  const age = duration((seen?.age_s ?? 0) + silentMs / 1000), stale = cutOff || seen?.stale;
  document.body.className = cutOff ? "stale cut-off" : stale && seen.as_of ? "stale" : "";
  $("#freshness").className = seen?.live && !stale ? "live" : "";
  if (cutOff) {
    const headline = "No answer from the dashboard";
    const advice = refused ? "open the address that it printed, with the new token" : "check that `headrace dashboard` and your tunnel are still running";
    drawVerdict({ level: "critical", headline, sentence: `${headline}: the run itself may be fine; ${advice}.`, incidents: [] });
  }
  if (!seen?.as_of) put("#freshness", "No figures");
  else if (stale) put("#freshness", `Stale: as it was ${age} ago`);
  else put("#freshness", seen.live ? `● Live · ${seen.phase}` : `Finished ${age} ago`);
}

async function poll() {
  try {
    const reply = await fetch(`overview.json${location.search}`, { signal: AbortSignal.timeout(GIVE_UP_MS) });
    refused = reply.status === 401;
    [seen, heardAt] = [await reply.json(), Date.now()];
  } catch {
    return; // drawFreshness says so
  } finally {
    setTimeout(poll, POLL_MS);
  }
  draw();
}

addEventListener("resize", draw);
listenForZoom();
addEventListener("mousemove", ({ target, clientX, clientY }) => {
  const [tip, text] = [$("#tip"), target.closest?.("[data-tip]")?.dataset.tip];
  tip.hidden = !text;
  tip.textContent = text ?? "";
  tip.style = `left: ${Math.max(4, Math.min(clientX + 12, innerWidth - 350))}px; top: ${clientY - 44}px`;
});
setInterval(drawFreshness, 500);
poll();
