// When a segment's packets are on air, among those of its neighbours.
"use strict";

const OWNERS_HEIGHT = 80;
const ROW_HEIGHT = 24;
const SLOT_WIDTH = 18;

/**
 * What a slot can hold, in the order of a Schedule's counts.
 * @param {SegmentPlan} plan
 */
function slotKinds(plan) {
  return [
    ...plan.layers.map((_, index) => {
      const { name, number, fill } = layerKey(plan, index);
      return { label: `${name} ${number}`, sign: `${number}`, fill };
    }),
    { label: "Idle", sign: "", fill: "var(--heat-0)" },
    { label: "Earlier segments", sign: "", fill: "var(--grey)" },
    { label: "Later segments", sign: "", fill: "var(--faint)" },
  ];
}

/**
 * Names the frames above the chart, while there is room.
 * @param {RunReport} report @param {PlotArea} area @param {number} end In ms.
 */
function frameMarks({ segment_ms: length }, area, end) {
  const room = area.x(length) - area.left;
  return d3.range(0, room < 8 ? 1 : end / length).flatMap((frame) => {
    const [left, right] = [frame * length, Math.min((frame + 1) * length, end)].map(area.x);
    const name = ["its own frame", "the next frame"][frame] ?? `+${frame}`;
    const label = [name, frame > 0 ? `+${frame}` : "own"]
      .find((text) => textWidth(text) < right - left - 8);
    return [
      shape("path", { d: `M${left},${area.top - 16}V${area.bottom}`, stroke: "var(--ink)" }),
      shape("text.strong", { x: left + 4, y: area.top - 5 }, label ?? ""),
    ];
  });
}

/**
 * All slots by their owner, as shares of the height.
 * @param {SegmentPlan} plan @param {PlotArea} area
 */
function ownerBands(plan, area) {
  const { parts } = plan.schedule;
  const own = plan.layers.length;
  const owners = [{ label: "This segment", fill: "var(--accent)" }, ...slotKinds(plan).slice(own)];
  /** @param {number[]} slots @param {number} owner */
  const topOf = (slots, owner) => area.top +
    OWNERS_HEIGHT * (1 - (owner < 0 ? 0 : d3.sum(slots.slice(0, own + owner))) / d3.sum(slots));
  return owners.flatMap(({ label, fill }, owner) => {
    const d = parts.map(({ from_ms, to_ms, slots }) => {
      const [top, bottom] = [topOf(slots, owner), topOf(slots, owner - 1)];
      return top < bottom ? box(area.x(from_ms), top, area.x(to_ms), bottom) : "";
    }).join("");
    return d ? [{ band: shape("path.area", { d, fill }), entry: areaEntry(label, fill) }] : [];
  });
}

/**
 * A row for one layer. It is full where the layer is densest.
 * @param {SegmentPlan} plan @param {PlotArea} area @param {number} index @param {number} bottom
 */
function layerRow(plan, area, index, bottom) {
  const { label, fill } = slotKinds(plan)[index];
  const { parts } = plan.schedule;
  const shares = parts.map(({ slots }) => slots[index] / d3.sum(slots));
  const scale = (ROW_HEIGHT - 4) / (d3.max(shares) || 1);
  const d = parts.map(({ from_ms, to_ms }, at) =>
    box(area.x(from_ms), bottom - shares[at] * scale, area.x(to_ms), bottom)).join("");
  return [
    shape("path.grid", { d: `M${area.left},${bottom}H${area.right}` }),
    shape("path.area", { d, fill }),
    shape("text", { x: area.left - 6, y: bottom - 4, "text-anchor": "end" }, label),
  ];
}

/** @param {RunReport} report @param {SegmentPlan} plan @returns {Drawing} */
function scheduleDrawing(report, plan) {
  const { parts, deadline_ms: deadline } = plan.schedule;
  const kinds = slotKinds(plan).map((kind, index) => ({ ...kind, index }));
  const rows = kinds.filter(({ index }) => plan.layers[index]?.packets > 0);
  return (width) => {
    const area = plotArea(width, {
      x: numberAxis("Milliseconds from the segment's start", [0, deadline], { exact: true }),
      y: null,
      height: OWNERS_HEIGHT + 6 + rows.length * ROW_HEIGHT,
      top: 20,
      left: Math.max(TIME_CHART_LEFT,
        ...rows.map(({ label }) => Math.min(textWidth(label) + 8, width / 2))),
    });
    const owners = ownerBands(plan, area);
    const key = legend(owners.map(({ entry }) => entry), area.end + 4, width);
    const drawn = picture(width, key.bottom, ...area.parts, ...owners.map(({ band }) => band),
      shape("text", { x: area.left - 6, y: area.top + OWNERS_HEIGHT / 2 + 4, "text-anchor": "end" },
        "All slots"),
      ...rows.flatMap(({ index }, row) =>
        layerRow(plan, area, index, area.bottom - (rows.length - 1 - row) * ROW_HEIGHT)),
      ...frameMarks(report, area, deadline),
      shape("path.limit", { d: `M${area.right},${area.top}V${area.bottom}` }),
      shape("text.limit-name.centred", {
        transform: `translate(${area.right + 5},${(area.top + area.bottom) / 2}) rotate(90)`,
      }, "deadline"),
      ...key.items);
    withTooltip(drawn, (x, y) => {
      const part = parts.find(({ to_ms }) => x < area.x(to_ms));
      if (!part || x < area.left || y > area.bottom) return null;
      return [element("strong", `From ${milliseconds(part.from_ms)}`),
        ...kinds.filter(({ index }) => part.slots[index] > 0).map(({ label, fill, index }) =>
          keyed(`${label}: ${percent(part.slots[index] / d3.sum(part.slots), 0)}`, fill))];
    });
    return drawn;
  };
}

/**
 * Each of several streams has a row, in which the others' slots are only outlined.
 * @param {SegmentPlan} plan
 * @returns {Drawing}
 */
function closeUpDrawing(plan) {
  const kinds = slotKinds(plan);
  const streams = [...new Set(plan.layers.map(({ stream }) => stream?.name))];
  return (width) => {
    let bottom = 0;
    const parts = streams.flatMap((name) => {
      const lines = name === undefined ? [] : wrapped(name, width);
      const heading = paragraph(lines, 0, bottom, "text.strong");
      const top = bottom + lines.length * LINE_HEIGHT;
      bottom = top + ROW_HEIGHT;
      const slots = plan.schedule.close_up.slots.slice(0, width / SLOT_WIDTH);
      return [heading, ...slots.flatMap((kind, index) => {
        const left = index * SLOT_WIDTH;
        const d = box(left, top, left + SLOT_WIDTH - 1, top + 22);
        const { fill, sign } = kinds[kind];
        return kind < plan.layers.length && plan.layers[kind].stream?.name !== name
          ? [shape("path.grid", { d })]
          : [shape("path", { d, fill }),
            shape("text.centred", { x: left + 8.5, y: top + 15, fill: "black" }, sign)];
      })];
    });
    return picture(width, bottom, ...parts);
  };
}

/** @param {RunReport} report @param {SegmentPlan} plan */
function scheduleParts(report, plan) {
  const { spread_ms: spread, close_up: closeUp } = plan.schedule;
  return [
    element("h3", "When its packets are on air"),
    element("p.quiet", ...(spread > 0
      ? [`They run on for ${milliseconds(spread)} after the segment's own `, term("frame"),
        ", in turn with those of its neighbours. So a ", term("fade"),
        " takes less from any one segment."]
      : ["They all lie in the segment's own ", term("frame"), "."]),
    " The time up to the ", term("deadline"), ` is left for decoding. A ${rung}'s row is ` +
      "highest where its packets lie closest."),
    chart("Whose slots fill each moment of the segment's time", scheduleDrawing(report, plan)),
    element("p.quiet", `${plan.packet_slots > 1 ? "Packet by packet" : "Slot by slot"}, ` +
      `from ${milliseconds(closeUp.from_ms)} on:`),
    chart("A few slots, each in the colour of what it holds", closeUpDrawing(plan)),
  ];
}
