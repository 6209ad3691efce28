// The name space. Names and paths travel in hex, since they may hold any bytes. Until a file is chosen, the
// preview follows the newest picture of the directory.
import { ask, recall, remember, repeat } from './api.js';
import { button, byId, fill, fillKeyed, make } from './dom.js';
import { duration, size } from './format.js';
import { looksLikePicture } from './pictures.js';
import { showPreview, thumbnail } from './preview.js';

const SLASH = '2f';
const linkedTrail = () => recall('path')?.split('.') ?? [];
let trail = linkedTrail();
let labels = [];
let pageStarts = [];
let chosen = null;
let listing = { entries: [] };

function go(keys, starts = []) {
  [trail, pageStarts, chosen] = [keys, starts, null];
  remember('path', trail.join('.'));
  byId('entries').scrollTop = 0;
  [listing, labels] = [{ entries: [] }, labels.slice(0, keys.length)];
  draw('Loading…');
  showNames();
}

function open(entry) {
  if (entry.kind === 'directory') return go([...entry.trail, entry.key]);
  chosen = chosen === entry.key ? null : entry.key;
  draw();
}

function rowOf(entry) {
  const isFile = entry.kind === 'file';
  return button(() => open(entry), thumbnail(entry), make('span', 'cut', entry.name),
    make('span', 'note', isFile ? size(entry.size) : ''), make('span', 'note'));
}

function drawPath() {
  const crumb = (label, depth) => {
    const element = button(() => go(trail.slice(0, depth)), label);
    element.className = 'cut';
    return element;
  };
  fill(byId('path'), ...['root', ...labels].map(crumb));
  fill(byId('pages'), ...[
    pageStarts.length > 0 && button(() => go(trail, pageStarts.slice(0, -1)), 'Previous'),
    listing.more && button(() => go(trail, [...pageStarts, listing.entries.at(-1).key]), 'Next'),
  ].filter(Boolean));
}

function draw(whyEmpty = 'This directory is empty.') {
  const { entries } = listing;
  const newest = entries.filter(looksLikePicture).sort((one, other) => other.modified - one.modified)[0];
  const previewed = entries.find((entry) => entry.key === chosen) ?? newest;
  const rows = fillKeyed(byId('entries'), entries, (entry) => entry.id, rowOf);
  entries.forEach((entry, index) => {
    rows[index].ariaCurrent = entry === previewed;
    if (entry.kind === 'file') fill(rows[index].lastChild, duration(Date.now() / 1000 - entry.modified, 1));
  });
  if (entries.length === 0) fill(byId('entries'), make('p', 'empty', whyEmpty));
  drawPath();
  showPreview(previewed);
}

export const showNames = repeat(byId('names'), 2000, async (signal) => {
  const path = trail.join(SLASH);
  listing = await ask('list', { path, after: pageStarts.at(-1) ?? '' }, signal);
  labels = listing.path;
  for (const entry of listing.entries) {
    Object.assign(entry, { trail, path: path + SLASH + entry.key, id: `${path}.${entry.key}.${entry.version}` });
  }
  draw();
}, (error) => {
  listing = { entries: [] };
  draw(error.message);
});

addEventListener('hashchange', () => {
  labels = [];
  go(linkedTrail());
});
