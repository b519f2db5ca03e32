// The two panels about time: the run by the clock, in charts that zoom together, and where each trainer's time goes.

const PHASES = [
  ["computing", "used", "computing"], ["exchanging", "flight", "in rounds"], ["between", "between", "between batches"],
  ["replaying", "held", "replays alone"], ["starved", "shed", "no samples"],
];
const RANGES = [["1 min", 60], ["10 min", 600], ["1 h", 3600], ["All", Infinity]];
const CLOCK_STEPS_S = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, 86400];
const SHORTEST_ZOOM_S = 5, LEAST_DRAG_PX = 5;

// Either the last so many seconds, which moves with the run, or two times that were dragged out.
let zoom = { last: Infinity };
let drag = null; // while the button is down: the chart, and the time under the pointer when it was pressed
let pointer = null; // where the pointer is, if it is over a chart
let clockCharts = []; // of each: its box, its axes, and what it says about a period

function clock(time, seconds = true, day = false) {
  const date = new Date(1000 * time);
  return day ? date.toLocaleDateString("en", { month: "short", day: "numeric" }) : date.toTimeString().slice(0, seconds ? 8 : 5);
}

function clockAlong(plot, from, to) {
  const rough = ((to - from) * (to - from > 600 ? 58 : 76)) / (plot.right - plot.left), offset = 60 * new Date(1000 * to).getTimezoneOffset();
  const step = CLOCK_STEPS_S.find((each) => each >= rough) ?? 86400 * Math.ceil(rough / 86400);
  for (let local = step * Math.ceil((from - offset) / step); local + offset <= to; local += step)
    plot.below(plot.x(local + offset), clock(local + offset, step < 60, local % 86400 === 0));
}

// Curves are kept by version. The periods say when each was made, to within a period.
function byClock(points, periods) {
  return points.flatMap(([version, value]) => {
    const at = periods.findIndex((period) => period.version >= version);
    if (at < 0) return [];
    const { start, end, version: last } = periods[at], first = periods[at - 1]?.version ?? 0;
    return [[end - ((end - start) * (last - version)) / (last - first || 1), value]];
  });
}

// The points that are in view, and one more on each side so that the line reaches the edges.
const inView = (points, from, to) => points.filter((_, n) => (points[n + 1] ?? points[n])[0] >= from && (points[n - 1] ?? points[n])[0] <= to);

// Periods that follow on from one another. Between two such stretches the run was down, and nothing is drawn.
function stretches(periods) {
  const all = [];
  periods.forEach((period, n) => (n && period.start - periods[n - 1].end < 1 ? all.at(-1).push(period) : all.push([period])));
  return all;
}
const stairs = (periods, value) => periods.flatMap((period) => [[period.start, value(period)], [period.end, value(period)]]);
const nearest = (points, time) => points.reduce((best, each) => (Math.abs(each[0] - time) < Math.abs(best[0] - time) ? each : best), points[0])?.[1];

// Each chart has a name, a key, `lines` of [points, colour] or `areas` of [value, colour], and words for a period.
function describeCharts({ periods, curves, blocks }, shown, from, to) {
  const visible = (points) => inView(byClock(points, periods), from, to);
  const heldOut = visible(curves.held_out), phases = PHASES.filter(([key]) => shown.some((period) => period.time_shares[key]));
  const losses = stretches(shown).map((run) => run.filter(({ loss }) => loss !== null).map(({ start, end, loss }) => [(start + end) / 2, loss]));
  const mean = (key) => shown.reduce((sum, period) => sum + period.time_shares[key], 0) / shown.length;
  const upTo = (n) => (period) => 100 * phases.slice(0, n + 1).reduce((sum, [key]) => sum + period.time_shares[key], 0);
  const own = (name, byVersion, what, now, colour) => {
    const points = visible(byVersion);
    return {
      name, own: true, key: [[null, `your ${what}, now ${digits(now ?? byVersion.at(-1)?.[1])}`]],
      lines: [[points, colour]], say: (_, time) => `${name} ${digits(nearest(points, time))}`,
    };
  };
  return [
    {
      name: "Loss", key: [["waiting", "training"], heldOut.length && ["held", "held out"]],
      lines: [...losses.map((points) => [points, "waiting"]), [heldOut, "held"]],
      say: ({ loss, version }, time) => `loss ${digits(loss)} at version ${whole(version)}${heldOut.length ? `, held out ${digits(nearest(heldOut, time))}` : ""}`,
    },
    {
      name: "Samples a second", key: [["shed", "offered"], ["used", "used"]], label: (n) => compact(n, "short"),
      areas: [[(period) => period.offered_s, "shed"], [(period) => period.used_s, "used"]],
      say: ({ offered_s, used_s }) => `${count(used_s)} used and ${count(offered_s)} offered a second`,
    },
    {
      name: "Trainers' time", key: phases.filter(([key]) => mean(key) >= 0.02).map(([, colour, name]) => [colour, name]), top: 100, label: (n) => `${n}%`,
      areas: phases.map(([, colour], n) => [upTo(n), colour]).reverse(), say: ({ time_shares }) => sayShares(time_shares),
    },
    {
      name: "Trainers answering", areas: [[(period) => period.trainers, "calm"]], least: 1, label: whole,
      say: ({ trainers }) => `at least ${whole(trainers)} answering`,
    },
    {
      name: "Simulation blocked", key: [["flight", "worst, in ms"], shown.some((period) => period.blocked_ms > blocks.limit_ms) && ["critical", "over the limit"]],
      areas: [[(period) => period.blocked_ms, "flight"], [({ blocked_ms }) => (blocked_ms > blocks.limit_ms ? blocked_ms : 0), "critical"]],
      say: ({ blocked_ms }) => `blocked for at most ${digits(blocked_ms)} ms`,
    },
    ...Object.entries(curves.scores ?? {}).map(([name, byVersion]) => own(name, byVersion, "score", seen.scores?.[name]?.value, "held")),
    ...Object.entries(curves.metrics).map(([name, byVersion]) => own(name, byVersion, "metric", seen.metrics?.[name], "metric")),
  ];
}

function drawClockChart(box, { name, lines = [], areas = [], top, least, label = digits }, shown, from, to) {
  const values = [...lines.flatMap(([points]) => points.map(([, value]) => value)), ...areas.flatMap(([value]) => shown.map(value))];
  if (!values.length) return box.replaceChildren(html("p", {}, "Nothing in this time"));
  const { range, log, ticks } = areas.length ? { range: [0, top ?? (1.05 * Math.max(...values) || 1)] } : fitted(values, 3);
  const plot = frame(box, [from, to], range, log);
  (ticks ?? linearTicks(...range, top ? 2 : 4, least)).forEach((tick) => plot.rule(tick, ticks ? tickText(tick, ticks) : label(tick)));
  clockAlong(plot, from, to);
  // An inner picture cuts off what lies beyond the axes.
  const [width, height] = [plot.right - plot.left, plot.bottom];
  const inside = plot.add("svg", { x: plot.left, width, height, viewBox: `${plot.left} 0 ${width} ${height}`, class: "inside" });
  const place = (points) => points.map(([time, value]) => [plot.x(time).toFixed(1), plot.y(value).toFixed(1)]).join(" ");
  for (const [value, colour] of areas)
    for (const run of stretches(shown))
      inside.append(svg("polygon", { points: place([[run[0].start, 0], ...stairs(run, value), [run.at(-1).end, 0]]), fill: `var(--${colour})` }));
  for (const [points, colour] of lines)
    inside.append(svg("polyline", {
      points: place(points.length === 1 ? [...points, ...points] : points), fill: "none", stroke: `var(--${colour})`,
      "stroke-width": points.length === 1 ? 6 : 1.7, "stroke-linejoin": "round", "stroke-linecap": "round",
    }));
  plot.marker = plot.add("rect", { y: plot.top, height: plot.bottom - plot.top, class: "marker" });
  plot.timeAt = (clientX) => from + (to - from) * Math.min(1, Math.max(0, (clientX - box.getBoundingClientRect().left - plot.left) / width));
  return plot;
}

function drawClock(overview) {
  const { periods } = overview;
  $("#clock").hidden = !periods.length;
  if (!periods.length) return;
  const [first, last] = [periods[0].start, periods.at(-1).end];
  const [from, to] = zoom.between ?? [Math.max(first, last - zoom.last), last];
  const shown = periods.filter(({ start, end }) => end > from && start < to);
  const [sinceDay, untilDay] = [from, to].map((time) => clock(time, true, true));
  const when = (time, day) => (sinceDay === untilDay ? clock(time) : `${day}, ${clock(time, false)}`);
  put("#clock h2 small", `${when(from, sinceDay)} to ${when(to, untilDay)} (${duration(to - from)}) · drag across a chart to zoom`);
  document.querySelectorAll("#clock button").forEach((button, n) => button.setAttribute("aria-pressed", RANGES[n][1] === zoom.last));
  const charts = describeCharts(overview, shown, from, to), boxes = charts.map(() => html("div", { class: "chart" }));
  put("#clock .charts", charts.map(({ name, key = [], own }, n) => html("figure", { "data-name": name, class: own ? "own" : "" },
    html("figcaption", { class: "legend" }, html("b", {}, name), key.filter(Boolean).map(([colour, text]) => html("span", {}, colour && swatch(colour), text))),
    boxes[n])));
  clockCharts = charts.map((chart, n) => ({ box: boxes[n], plot: drawClockChart(boxes[n], chart, shown, from, to), say: chart.say }));
  drawPointer();
}

// Marks the time under the pointer, or the stretch that is being dragged out, in every chart.
function drawPointer() {
  const over = pointer && clockCharts[drag?.chart ?? pointer.chart], time = over?.plot?.timeAt(pointer.x);
  for (const { plot } of clockCharts.filter(({ plot }) => plot)) {
    const ends = time ? [plot.x(time), plot.x(drag?.time ?? time)] : [0, 0];
    fill(plot.marker, { x: Math.min(...ends), width: time ? Math.max(1, Math.abs(ends[0] - ends[1])) : 0, opacity: drag ? 0.15 : 0.6 }, []);
  }
  if (!time) return;
  const period = seen.periods.find(({ start, end }) => start - 0.5 <= time && time <= end);
  over.box.dataset.tip = `${clock(time)}: ${period ? over.say(period, time) : "no keeper was in charge"}`;
}

function zoomTo(next) {
  zoom = next;
  if (seen?.as_of) drawClock(seen);
}

// Charts are made anew every second, so it is the window that listens.
function listenForZoom() {
  put("#clock nav", RANGES.map(([name, last]) => Object.assign(html("button", {}, name), { onclick: () => zoomTo({ last }) })));
  const track = ({ target, clientX }) => {
    const chart = clockCharts.findIndex(({ box }) => box.contains(target));
    pointer = chart >= 0 || drag ? { chart, x: clientX } : null;
  };
  addEventListener("pointerdown", (event) => {
    track(event);
    const time = event.button === 0 && pointer && clockCharts[pointer.chart]?.plot?.timeAt(pointer.x);
    drag = time ? { ...pointer, time } : null;
  });
  addEventListener("pointermove", (event) => (track(event), drawPointer()));
  addEventListener("pointercancel", () => ((drag = pointer = null), drawPointer()));
  addEventListener("pointerup", ({ clientX }) => {
    const began = drag, time = began && clockCharts[began.chart]?.plot?.timeAt(clientX);
    drag = null;
    if (!time || Math.abs(clientX - began.x) < LEAST_DRAG_PX) return;
    const [middle, half] = [(time + began.time) / 2, Math.max(SHORTEST_ZOOM_S, Math.abs(time - began.time)) / 2];
    zoomTo({ between: [middle - half, middle + half] });
  });
}

function sayShares(shares) {
  return PHASES.filter(([key]) => shares[key] >= 0.005).map(([key, , name]) => `${whole(100 * shares[key])}% ${name}`).join(", ") || "no time measured";
}

// A few trainers get a row each, with a name. Hundreds get a thin column each, in the order of the grid.
function drawPhases({ grid }) {
  const all = grid.flat(), named = all.length <= MOST_TILES;
  const absent = ({ state, time_shares }) => {
    const rest = 1 - Object.values(time_shares).reduce((sum, share) => sum + share, 0);
    return state !== "gone" && rest > 0.03 ? rest : 0; // less is rounding
  };
  const bar = (cell) => html("div", {
    class: `bar ${cell.state}`, "data-name": cell.name,
    "data-tip": `${cell.name} on ${cell.node}: ${cell.state === "gone" ? "gone" : sayShares(cell.time_shares)}${absent(cell) ? `, ${percent(absent(cell))} late or behind` : ""}`,
  }, [...PHASES.map(([key, colour]) => [colour, cell.time_shares[key]]), ["late", absent(cell)]].map(([colour, share]) =>
    share > 0 && html("i", { style: `flex: ${100 * share}; background: var(--${colour})` })));
  $("#phases").hidden = !all.length;
  put("#phases .legend", [...PHASES.filter(([key]) => all.some((cell) => cell.time_shares[key])), all.some(absent) && [0, "late", "late or behind"]]
    .filter(Boolean).map(([, colour, name]) => html("span", {}, swatch(colour), name)),
    all.some(({ state }) => state === "gone") && html("span", {}, html("i", { class: "swatch bar gone" }), "gone"));
  $("#phases .bars").className = named ? "bars rows" : "bars columns";
  // Whole groups in as few equal rows as leave each trainer 2 px, which can just be pointed at.
  const room = $("#phases .bars").clientWidth, widest = Math.max(1, ...grid.map((group) => group.length));
  const rows = Math.ceil(grid.length / Math.max(1, Math.floor(room / (2 * widest + 4)))), across = Math.ceil(grid.length / rows);
  $("#phases .bars").style = `--column: ${Math.max(1, Math.floor(50 * (room / across - 4) / widest) / 50)}px; --height: ${rows > 1 ? 56 : 90}px`;
  put("#phases .bars", named
    ? all.map((cell) => html("div", {}, html("span", {}, cell.name), bar(cell), html("small", {}, cell.state === "gone" ? "" : percent(cell.time_shares.computing ?? 0))))
    : grid.map((group, n) => html("div", { style: `--count: ${group.length}` }, html("div", {}, group.map(bar)), html("small", {}, String(n)))));
  const least = named ? [] : all.filter(({ state }) => state !== "gone").sort((a, b) => (a.time_shares.computing ?? 0) - (b.time_shares.computing ?? 0));
  const tell = (cell) => `${cell.name} (${percent(cell.time_shares.computing ?? 0)})`;
  put("#phases h2 small", named ? "lately, with the share spent computing" : "lately; a column for each trainer, by group");
  put("#phases > p", least.length && [html("b", {}, "Computing least: "), least.slice(0, 3).map(tell).join(", "), html("b", {}, " · most: "), tell(least.at(-1))]);
}
