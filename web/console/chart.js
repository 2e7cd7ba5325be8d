/** @import { Point } from "./api.js" */
import { html, patch, svg } from "./dom.js";

/**
 * @typedef {{label: string, tone: string, shape: "line" | "area" | "bar", value: (p: Point) => number | undefined}} Series
 * @typedef {{id: string, title: string, format: (n: number) => string, least: number, series: Series[]}} Spec
 * @typedef {{points: Point[], span: number, step: number}} Data
 */

const height = 160;
const margin = { left: 52, right: 6, top: 8, bottom: 22 };

/** A Chart draws series over time. Its legend shows the newest values, or those under the pointer, which arrow keys move too. */
export class Chart {
  /** @type {Data} */
  #data = { points: [], span: 1, step: 1 };
  /** @type {number | undefined} */
  #pointer;
  #spec;
  #picture;
  #when = html("span", { class: "dim" });
  #legend = html("ul", { class: "legend" });

  /** @param {Spec} spec */
  constructor(spec) {
    this.#spec = spec;
    this.#picture = svg("svg", { height, role: "img", tabindex: 0, "aria-label": spec.title });
    const caption = html("figcaption", {}, html("h2", {}, spec.title), this.#when);
    this.figure = html("figure", { class: "card", id: spec.id }, caption, this.#picture, this.#legend);
    for (const type of ["pointermove", "pointerleave", "blur"]) {
      this.#picture.addEventListener(type, (event) => {
        const x = /** @type {PointerEvent} */ (event).clientX - this.#picture.getBoundingClientRect().left;
        this.#pointer = type === "pointermove" ? x : undefined;
        this.show(this.#data);
      });
    }
    this.#picture.addEventListener("keydown", (event) => {
      const steps = { ArrowLeft: -1, ArrowRight: 1 }[/** @type {KeyboardEvent} */ (event).key];
      if (!steps) return;
      const right = this.#picture.clientWidth - margin.right;
      const x = (this.#pointer ?? right) + (steps * (right - margin.left) * this.#data.step) / this.#data.span;
      this.#pointer = Math.min(Math.max(x, margin.left), right);
      this.show(this.#data);
    });
    new ResizeObserver(() => this.show(this.#data)).observe(this.#picture);
  }

  /** @param {Data} data */
  show(data) {
    this.#data = data;
    const { series, format, least } = this.#spec;
    const width = Math.max(1, this.#picture.clientWidth - margin.left - margin.right);
    const bars = series.filter((s) => s.shape === "bar");
    const peaks = data.points.flatMap((p) => [stack(bars, p), ...series.map((s) => s.value(p) ?? 0)]);
    const top = ceiling(Math.max(least, ...peaks));
    /** @type {Scale} */
    const scale = {
      x: (age) => margin.left + width * (1 - age / data.span),
      y: (value) => margin.top + (height - margin.top - margin.bottom) * (1 - value / top),
    };
    const shapes = [
      ...axes(scale, top, data.span, format),
      ...drawBars(scale, bars, data.points, Math.max(1, (width * data.step) / data.span - 1)),
      ...series.filter((s) => s.shape !== "bar").flatMap((s) => drawLine(scale, s, data.points)),
    ];

    const pointer = this.#pointer;
    const distance = (/** @type {Point} */ p) => (pointer === undefined ? p.age : Math.abs(scale.x(p.age) - pointer));
    const chosen = data.points.toSorted((a, b) => distance(a) - distance(b)).at(0);
    if (chosen && pointer !== undefined) {
      const x = scale.x(chosen.age);
      shapes.push(svg("line", { class: "cursor", x1: x, x2: x, y1: scale.y(0), y2: scale.y(top) }));
    }
    this.#picture.replaceChildren(...shapes);
    const time = chosen && new Date(Date.now() - chosen.age * 1000).toLocaleTimeString("en-GB");
    this.#when.textContent = time ? `${data.step} s to ${time}` : "collecting";
    const entry = (/** @type {Series} */ s) => {
      const value = chosen && s.value(chosen);
      return html("li", { class: s.tone }, `${s.label} `, html("b", {}, value === undefined ? "–" : format(value)));
    };
    patch(this.#legend, series.map(entry));
  }
}

/** @typedef {{x: (age: number) => number, y: (value: number) => number}} Scale */

/** @type {(series: Series[], p: Point) => number} */
const stack = (series, p) => series.reduce((sum, s) => sum + (s.value(p) ?? 0), 0);

/** Rounds up, to a number whose half is round too. A hair over, as waits past 6 s are, does not count. @param {number} value */
function ceiling(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * ([1, 2, 4, 6, 8].find((factor) => factor * unit >= value * 0.999) ?? 10);
}

/** @type {(scale: Scale, top: number, span: number, format: (n: number) => string) => Element[]} */
function axes({ x, y }, top, span, format) {
  const levels = [0, top / 2, top].flatMap((value) => [
    svg("line", { class: "grid", x1: x(span), x2: x(0), y1: y(value), y2: y(value) }),
    svg("text", { x: x(span) - 8, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ]);
  const times = [0, 1, 2, 3, 4, 5].map((i) => {
    const age = (span * i) / 5;
    const ago = span < 300 ? `−${age}s` : `−${age / 60}m`;
    return svg("text", { x: x(age), y: height - 4, "text-anchor": i ? "middle" : "end" }, i ? ago : "now");
  });
  return [...levels, ...times];
}

/** @type {(scale: Scale, bars: Series[], points: Point[], width: number) => Element[]} */
function drawBars({ x, y }, bars, points, width) {
  return points.flatMap((p) =>
    bars.flatMap((s, i) => {
      if (!s.value(p)) return [];
      const base = y(stack(bars.slice(0, i), p));
      // One gap must show beside a thousand.
      const tall = Math.max(2, base - y(stack(bars.slice(0, i + 1), p)));
      return svg("rect", { class: s.tone, x: x(p.age) - width / 2, y: base - tall, width, height: tall });
    }),
  );
}

/**
 * A line breaks where there is no value.
 * @type {(scale: Scale, series: Series, points: Point[]) => Element[]}
 */
function drawLine({ x, y }, series, points) {
  /** @type {number[][][]} */
  const runs = [[]];
  for (const p of points) {
    const value = series.value(p);
    if (value === undefined) runs.push([]);
    else runs[runs.length - 1].push([x(p.age), y(value)]);
  }
  return runs
    .filter((run) => run.length > 0)
    .flatMap((run) => {
      const d = `M${run.join("L")}`;
      // With round caps, the empty stroke makes a lone point a dot.
      const line = svg("path", { class: `line ${series.tone}`, d: `${d}h0` });
      if (series.shape !== "area") return line;
      return [svg("path", { class: `area ${series.tone}`, d: `${d}V${y(0)}H${run[0][0]}Z` }), line];
    });
}
