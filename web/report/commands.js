// The commands that the page advises, ready to be pasted into a shell.
"use strict";

// The run's directory, where the page can know it.
/** @type {string | undefined} */
let runDirectory;

/**
 * The live page is told. A report lies in it, unless it has been renamed or is served.
 * @param {RunReport} report
 */
function findDirectory(report) {
  const folder = location.protocol === "file:" && location.pathname.match(/^(.+)\/report\.html$/);
  try {
    runDirectory = report.directory ?? (folder ? decodeURIComponent(folder[1]) : undefined);
  } catch (error) {
    console.info("The directory's name is not UTF-8.", error);
  }
}

/**
 * As a shell reads it back.
 * @param {string} word
 */
function shellWord(word) {
  return /^[\w./=-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`;
}

/** @param {string} name Of a command that takes the run's directory. @param {...string} options */
function commandOnRun(name, ...options) {
  return code(["layercast", name, shellWord(runDirectory ?? "DIR"), ...options].join(" "));
}

/** @param {string} note Of the verdict. Its commands stand in backquotes, with DIR for the run. */
function noteParts(note) {
  return note.split(/`(layercast \w+ DIR [\w -]+)`/).map((part, at) => {
    const [, name, , ...options] = part.split(" ");
    return at % 2 === 0 ? part : commandOnRun(name, ...options);
  });
}
