// Rates and quantiles from consecutive scrapes of /metrics, drawn as line charts.

const HISTORY_MS = 120_000;
const PLOT = { left: 48, top: 46, bottom: 160 };

/** Parses the OpenMetrics text format into a map from series to value. */
export function parseMetrics(text) {
  const samples = [...text.matchAll(/^(vireo_.+) (\S+)$/gm)];
  return new Map(samples.map(([, series, value]) => [series, Number(value)]));
}

/** Estimates a quantile, in milliseconds, from the increases of a histogram's buckets. */
export function computeQuantile(increases, name, quantile) {
  const rank = quantile * increases.get(`${name}_count`);
  if (!(rank > 0)) return null;
  let [lowerBound, lowerCount] = [0, 0];
  for (const [series, count] of increases) {
    if (!series.startsWith(`${name}_bucket`)) continue;
    const bound = 1000 * Number(series.split('"')[1]);
    if (!Number.isFinite(bound)) break;
    if (count >= rank) {
      return lowerBound + ((bound - lowerBound) * (rank - lowerCount)) / (count - lowerCount);
    }
    [lowerBound, lowerCount] = [bound, count];
  }
  return lowerBound;
}

export class Chart {
  #samples = [];

  constructor(element, labels) {
    Object.assign(this, { element, labels });
    this.#draw(0);
  }

  /** Adds one value, or null, for each label. */
  addSample(time, values) {
    this.#samples = this.#samples.filter((sample) => time - sample.time <= HISTORY_MS);
    this.#samples.push({ time, values });
    this.#draw(time);
  }

  #draw(now) {
    const { left, top, bottom } = PLOT;
    const right = this.element.clientWidth - 4;
    const peak = Math.max(1, ...this.#samples.flatMap((sample) => sample.values));
    const step = 10 ** Math.floor(Math.log10(peak));
    const maximum = Math.ceil(peak / step) * step;
    const scaleX = (time) => right - ((now - time) / HISTORY_MS) * (right - left);
    const scaleY = (value) => bottom - (value / maximum) * (bottom - top);

    this.element.replaceChildren();
    for (const value of [0, maximum / 2, maximum]) {
      const y = scaleY(value);
      this.#addShape("line", { x1: left, x2: right, y1: y, y2: y });
      this.#addShape("text", { x: left - 8, y: y + 4, "text-anchor": "end" }, formatValue(value));
    }
    this.#addShape("text", { x: left, y: bottom + 18 }, "2 min ago");
    this.#addShape("text", { x: right, y: bottom + 18, "text-anchor": "end" }, "now");
    this.labels.forEach((label, seriesIndex) => {
      const getValue = (sample) => sample?.values[seriesIndex] ?? null;
      const segments = this.#samples.map((sample, index) => {
        if (getValue(sample) === null) return "";
        const point = `${scaleX(sample.time)},${scaleY(getValue(sample))}`;
        return getValue(this.#samples[index - 1]) === null ? `M${point}h0` : `L${point}`;
      });
      const style = { class: `series-${seriesIndex}` };
      this.#addShape("path", { ...style, d: segments.join("") });
      const x = left + ((right - left) * seriesIndex) / this.labels.length;
      this.#addShape("text", { ...style, x, y: 12 }, label);
      this.#addShape("text", { ...style, x, y: 28 }, formatValue(getValue(this.#samples.at(-1))));
    });
  }

  #addShape(tagName, attributes, text = "") {
    const shape = document.createElementNS(this.element.namespaceURI, tagName);
    for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
    shape.textContent = text;
    this.element.append(shape);
  }
}

function formatValue(value) {
  return value?.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 }) ?? "–";
}
