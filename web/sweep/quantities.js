// What a sweep can plot: every number that its points have.
"use strict";

const SHARE = "share";

/** @type {Quantity[]} */
const KNOWN_QUANTITIES = [
  { title: "Smallest budget", unit: "slots", predicted: "min_budget", limit: "budget",
    featured: true, about: "The slots for each segment that keep every promise." },
  { title: "Bandwidth", unit: "MHz", predicted: "mhz",
    about: "What the smallest budget takes of the spectrum." },
  { title: "Share of the carrier", unit: "of the carrier", predicted: "carrier_share",
    about: "What the smallest budget takes of all that the broadcast may use." },
  { title: "Peak budget", unit: "slots", predicted: "peak_budget", limit: "budget",
    about: "With so many, every segment keeps the promises by itself, and no target is shed." },
  { title: "Smallest budget with no margin", unit: "slots", predicted: "min_budget_at_promise",
    limit: "budget", about: "Planned for the promise itself, which luck would often break." },
  { title: "Air rate at the smallest budget", unit: "kbit/s", predicted: "min_budget_kbps",
    about: "What the smallest budget takes from the cell, whatever the segments' length." },
  { title: "Mean bitrate received", unit: "kbit/s", predicted: "mean_kbps",
    measured: "measured_mean_kbps", featured: true,
    about: "What the mean phone gets, at the point's budget." },
  { title: "Video bitrate", unit: "kbit/s", predicted: "video_kbps",
    about: "Of all layers together." },
  { title: "Bytes that the cap keeps", unit: "of the video", predicted: "bytes_kept",
    about: "What is left of the video once its peaks are cut, at the point's budget." },
  { title: "Segments that the cap cuts", unit: "segments", predicted: "trimmed_segments" },
  { title: "Worst cut", unit: "of the segment", predicted: "worst_cut" },
  { title: "Cap", unit: "slots", predicted: "cap_slots", limit: "budget" },
  { title: "Air rate", unit: "kbit/s", predicted: "air_kbps",
    about: "What the point's budget takes from the cell." },
  { title: "Wire rate at the smallest budget", unit: "kbit/s", predicted: "wire_kbps",
    about: "Its packets with every header, the signatures, UDP and IP." },
  { title: "Span of a packet", unit: "slots", predicted: "packet_slots",
    about: "On a standard carrier a packet may take several slots, and is lost with any." },
  { title: "Viewer's delay", unit: "ms", predicted: "delay_ms",
    about: "From a picture's leaving the encoder to its segment's deadline, at most." },
  { title: "Spread", unit: "ms", predicted: "spread_ms",
    about: "How long a segment's packets run on among those of the next." },
  { title: "Risk", unit: "chance", predicted: "risk",
    about: "The chance that a run breaks a promise by bad luck." },
  { title: "Decoding work", unit: "multiply-adds", predicted: "mean_multiply_adds", featured: true,
    about: "Packets multiplied and added, by one phone in the segment that needs most." },
  { title: "Budget", unit: "slots", predicted: "budget", about: "What the point was given." },
  { title: "Promise", unit: SHARE, predicted: "promise",
    about: "How often each group must reach its target." },
  { title: "CPU", unit: "microseconds", measured: "measured_cpu_us",
    about: "All of the simulation's time, for each phone and segment." },

  { list: "groups", title: "Share on target", unit: SHARE, predicted: "predicted",
    measured: "measured", limit: "promise", featured: true,
    about: "How often each group's phones get the video layer that they were promised." },
  { list: "groups", title: "Worst phone on target", unit: SHARE, predicted: "worst_success",
    limit: "promise", about: "The same chance for the phone of each group that loses most." },
  { list: "groups", title: "Target shed", unit: "segments", predicted: "shed_segments",
    about: "The segments in which a group's target is not sent, at the point's budget." },
  { list: "groups", title: "Target shed in a row", unit: "segments", predicted: "shed_longest" },
  { list: "groups", title: "Longest stall", unit: "seconds", measured: "longest_stall_s",
    about: "The longest time for which any phone had no picture." },
  { list: "groups", title: "Stalls", unit: "per hour", measured: "stalls_per_hour",
    about: "How often the mean phone loses its picture." },
  { list: "groups", title: "Mean stall", unit: "seconds", measured: "mean_stall_s" },
  { list: "groups", title: "Time stalled", unit: "of the run", measured: "stalled_share" },
  { list: "groups", title: "Quality switches", unit: "per minute", measured: "switches_per_minute",
    about: "How often the mean phone changes layer." },
  { list: "groups", title: "Played bitrate", unit: "kbit/s", measured: "played_kbps",
    about: "What the mean phone's player shows of the layers that it has." },
  { list: "groups", title: "Longest stall of the worst 1%", unit: "seconds",
    measured: "worst_1_percent_longest_stall_s" },
  { list: "groups", title: "Stalls of the worst 1%", unit: "per hour",
    measured: "worst_1_percent_stalls_per_hour" },
  { list: "groups", title: "Time stalled of the worst 1%", unit: "of the run",
    measured: "worst_1_percent_stalled_share" },
  { list: "groups", title: "Quality switches of the worst 1%", unit: "per minute",
    measured: "worst_1_percent_switches_per_minute" },

  { list: "layers", title: "Packets sent", unit: "packets", predicted: "packets" },
  { list: "layers", title: "Source packets", unit: "packets", predicted: "source_packets" },
  { list: "layers", title: "FEC overhead", unit: "of the source packets",
    predicted: "fec_overhead" },
  { list: "layers", title: "Copies of each source packet", unit: "copies", predicted: "copies",
    about: "How often the video's own packets are sent unmixed." },
  { list: "layers", title: "Density of the code", unit: "of the source packets",
    predicted: "density", about: "How many of them a repair packet mixes." },
  { list: "layers", title: "Size of the code's field", unit: "elements", predicted: "field",
    about: "With 2, repair packets are made by XOR alone." },
  { list: "layers", title: "Groups of source packets", unit: "groups", predicted: "groups",
    about: "A repair packet of one group is quick to decode." },
  { list: "layers", title: "Dense repair packets", unit: "packets", predicted: "globals",
    about: "Those that mix the whole layer, beside its XOR rows or its groups' rows." },
  { list: "layers", title: "Source packets in an XOR row", unit: "packets", predicted: "weight" },

  { list: "compare", title: "Rivals' smallest budget", unit: "slots", predicted: "min_budget",
    featured: true, log: true, about: "The slots that each way of sending says it needs." },
  { list: "compare", title: "Rivals' mean bitrate", unit: "kbit/s", predicted: "mean_kbps",
    featured: true, about: "What the mean phone gets, at the point's budget." },
  { list: "compare", title: "Rivals' worst phone", unit: SHARE, predicted: "worst_success",
    limit: "promise", featured: true, about: "Its chance of the quality promised to its group." },
  { list: "compare", title: "Rivals' bandwidth", unit: "MHz", predicted: "mhz", log: true },
  { list: "compare", title: "Rivals' share of the carrier", unit: "of the carrier",
    predicted: "carrier_share", log: true },
  { list: "compare", title: "Overhead of block FEC", unit: "of the source packets",
    predicted: "overhead" },
  { list: "compare", title: "Unicast slots for a phone", unit: "slots",
    predicted: "slots_per_phone" },
  { list: "compare", title: "Break-even audience", unit: "phones", predicted: "break_even_phones",
    about: "Above so many phones, the layers take fewer slots than unicast." },
];

// These are drawn with `measured`, as its interval.
const INTERVAL_FIELDS = ["measured_low", "measured_high"];

/**
 * Such as "layer 2", or among several streams "goal-cam 2".
 * @param {SweepPoint} point @param {number} index
 */
function layerName({ layers }, index) {
  const { stream } = layers[index];
  return `${stream ?? "layer"} ${1 + index - layers.findIndex((one) => one.stream === stream)}`;
}

/**
 * The parts of a point that have a quantity, by their names.
 * @param {SweepPoint} point
 * @param {Quantity["list"]} list
 * @returns {[string, SweepFields][]}
 */
function entriesOf(point, list) {
  if (!list) return [["", point]];
  return (point[list] ?? []).map((entry, index) =>
    [list === "layers" ? layerName(point, index) : `${entry.name}`, entry]);
}

/**
 * A field that is not known here goes by its name in sweep.csv.
 * @param {SweepFindings} sweep
 * @returns {Quantity[]}
 */
function quantitiesOf(sweep) {
  return /** @type {const} */ ([undefined, "groups", "layers", "compare"]).flatMap((list) => {
    const fields = new Set(sweep.points.flatMap((point) => entriesOf(point, list).flatMap(
      ([, entry]) => Object.keys(entry).filter((field) => typeof entry[field] === "number"))));
    const known = KNOWN_QUANTITIES.filter((one) => one.list === list &&
      (one.featured && !list || fields.has(one.predicted ?? one.measured ?? "")));
    for (const field of known.flatMap((one) => [one.predicted, one.measured, ...INTERVAL_FIELDS])) {
      fields.delete(field ?? "");
    }
    return [...known, ...[...fields].map((field) =>
      ({ list, title: field, unit: field, predicted: field }))];
  });
}
