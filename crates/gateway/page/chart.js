// Draws a day's flows: what came in above the axis, what went out below it, and their running difference.
// Amounts become floating-point numbers here only to be turned into pixels.

import { inZone, money } from "./tables.js";

/** @import { Slot } from "./answers.js" */

const HOUR = 3600;
const [LEFT, RIGHT, TOP, BOTTOM] = [52, 18, 8, 22];
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: (string | Node)[]) => SVGElement} */
const shape = (tag, attributes, ...children) => {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
};

/** @param {number} seconds */
const hour = (seconds) => inZone(seconds * 1000, { timeStyle: "short" });

/**
 * A round step that cuts a range into about four.
 * @param {number} range
 */
function roundStep(range) {
  const power = 10 ** Math.floor(Math.log10(range / 4));
  return power * ([1, 2, 5].find((factor) => factor * power * 6 >= range) ?? 10);
}

/**
 * Times are in seconds.
 * @param {{ width: number, height: number }} size
 * @param {Slot[]} slots
 * @param {{ since: number, now: number, slot: number }} day
 */
export function chart({ width, height }, slots, { since, now, slot }) {
  let net = 0;
  const points = slots.map((each) => {
    net += Number(each.received) - Number(each.sent);
    return { ...each, above: Number(each.received), below: -Number(each.sent), net };
  });
  const values = [0, ...points.flatMap((point) => [point.above, point.below, point.net])];
  const step = roundStep(Math.max(...values) - Math.min(...values) || 4);
  const lowest = Math.floor(Math.min(...values) / step);
  const highest = Math.max(Math.ceil(Math.max(...values) / step), lowest + 1);
  const hours = Math.floor((Math.max(now, ...slots.map((each) => each.start)) - since) / HOUR) + 1;
  /** @param {number} time */
  const x = (time) => LEFT + ((time - since) / (hours * HOUR)) * (width - LEFT - RIGHT);
  /** @param {number} amount */
  const y = (amount) => TOP + ((highest - amount / step) / (highest - lowest)) * (height - TOP - BOTTOM);

  const shapes = [];
  for (let line = lowest; line <= highest; line++) {
    const level = y(line * step);
    const label = compact.format(line * step || 0).replace("-", "−");
    shapes.push(
      shape("line", { class: line ? "grid" : "axis", x1: LEFT, x2: width - RIGHT, y1: level, y2: level }),
      shape("text", { x: LEFT - 8, y: level + 4, "text-anchor": "end" }, label),
    );
  }
  for (let nth = 0; nth <= hours; nth += Math.ceil((hours * 70) / Math.max(width, 70))) {
    const time = since + nth * HOUR;
    shapes.push(shape("text", { x: x(time), y: height - 4, "text-anchor": "middle" }, hour(time)));
  }
  let path = `M${LEFT},${y(0)}`;
  for (const point of points) {
    const [left, right] = [x(point.start), x(point.start + slot)];
    const tip = `${hour(point.start)}–${hour(point.start + slot)}: received ${money(point.received)}, sent ${money(point.sent)}`;
    for (const amount of [point.above, point.below].filter(Boolean)) {
      const length = Math.max(Math.abs(y(amount) - y(0)), 1);
      const place = { x: left + (right - left) * 0.1, width: (right - left) * 0.8, height: length };
      const side = amount > 0 ? { class: "received", y: y(0) - length } : { class: "sent", y: y(0) };
      shapes.push(shape("rect", { ...place, ...side }, shape("title", {}, tip)));
    }
    path += `H${left}L${right},${y(point.net)}`;
  }
  const end = Math.max(now, ...slots.map((each) => each.start + slot));
  return [...shapes, shape("path", { class: "net", d: `${path}H${x(end)}` })];
}
