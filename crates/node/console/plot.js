// Lines over time, in SVG.

const LEFT = 44, TOP = 14, BOTTOM = 18, TICKS = 4;
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 4 });

function shape(name, attributes, text = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) node.setAttribute(key, value);
  node.textContent = text;
  return node;
}

// The least of 1, 2, 5, 10, 20... that covers the span in a few steps.
function stepFor(span) {
  const least = Math.max(1, span / TICKS), power = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => step >= least);
}

// `seconds` are consecutive, and `lines` maps a colour's class to the field that it shows.
export function plot(svg, seconds, lines) {
  const { width, height } = svg.getBoundingClientRect();
  const values = seconds.flatMap((second) => Object.values(lines).map((field) => second[field]));
  const known = values.filter((value) => value != null);
  if (!known.length) {
    const middle = { x: width / 2, y: height / 2, "text-anchor": "middle" };
    return svg.replaceChildren(shape("text", middle, "Nothing yet"));
  }
  const most = Math.max(...known), step = stepFor(most), high = Math.max(step, Math.ceil(most / step) * step);
  const x = (index) => LEFT + ((width - LEFT) * index) / Math.max(1, seconds.length - 1);
  const y = (value) => TOP + ((height - TOP - BOTTOM) * (high - value)) / high;

  const shapes = [
    shape("text", { x: LEFT, y: height }, `${seconds.length} s ago`),
    shape("text", { x: width, y: height, "text-anchor": "end" }, "now"),
  ];
  for (let value = 0; value <= high; value += step) {
    shapes.push(
      shape("line", { class: "grid", x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
      shape("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, short.format(value)),
    );
  }
  let labelled = -Infinity;
  seconds.forEach(({ epoch }, index) => {
    if (!index || epoch === seconds[index - 1].epoch) return;
    shapes.push(shape("line", { class: "epoch", x1: x(index), x2: x(index), y1: TOP, y2: y(0) }));
    if (x(index) - labelled < 60) return;
    labelled = x(index);
    shapes.push(shape("text", { x: x(index), y: TOP - 5, "text-anchor": "middle" }, `epoch ${epoch}`));
  });
  for (const [colour, field] of Object.entries(lines)) {
    const strokes = seconds.map((second, index) => {
      if (second[field] == null) return "";
      const point = `${x(index)},${y(second[field])}`;
      return seconds[index - 1]?.[field] == null ? `M${point}h0` : `L${point}`;
    });
    shapes.push(shape("path", { class: colour, d: strokes.join("") }));
  }
  svg.replaceChildren(...shapes);
}
