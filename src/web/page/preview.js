// What a file holds: large beside the listing, and as a thumbnail in it.
import { ask } from './api.js';
import { byId, fill, make } from './dom.js';
import { size } from './format.js';
import { loadPicture, looksLikePicture } from './pictures.js';

const LARGEST_WITH_THUMBNAIL = 16 << 20;
let shown;

const note = (text) => make('p', 'empty', text);

async function contentOf(entry) {
  if (!entry) return note('Choose a file to see it here.');
  if (entry.kind === 'symlink') return note(`A symlink to ${entry.points_to}`);
  if (entry.kind !== 'file') return note('An object of another service');
  if (looksLikePicture(entry)) {
    const canvas = await loadPicture(entry.path);
    canvas.addEventListener('click', () => (document.fullscreenElement ? document.exitFullscreen() : canvas.requestFullscreen()));
    return canvas;
  }
  const file = await ask('text', { path: entry.path });
  return file.binary ? note('There is no preview of this kind of file.') : make('pre', '', file.text, file.cut ? '\n…' : '');
}

export async function showPreview(entry) {
  if (shown === (entry?.id ?? null) || document.fullscreenElement) return;
  const id = (shown = entry?.id ?? null);
  byId('preview').replaceChildren(note('Loading…'));
  fill(byId('caption'));
  let failedForNow = false;
  const content = await contentOf(entry).catch((error) => {
    failedForNow = error.status >= 500 || error instanceof TypeError || error.name === 'TimeoutError';
    return note(`No preview: ${error.message}`);
  });
  if (shown !== id) return;
  if (failedForNow) shown = undefined;
  byId('preview').replaceChildren(content);
  const pixels = content.width ? ` · ${content.width} × ${content.height}` : '';
  fill(byId('caption'), ...(entry ? [make('bdi', '', entry.name), `${pixels} · ${size(entry.size)}`] : []));
}

// Thumbnails are made one at a time, and only for rows that are still in view when their turn comes.
const inView = new Set();
const paths = new WeakMap();
let busy = false;

const watcher = new IntersectionObserver(async (changes) => {
  for (const { target, isIntersecting } of changes) {
    if (isIntersecting) inView.add(target);
    else inView.delete(target);
  }
  if (busy) return;
  busy = true;
  for (const box of inView) {
    inView.delete(box);
    watcher.unobserve(box);
    await loadPicture(paths.get(box), 120).then((canvas) => box.append(canvas), () => {});
  }
  busy = false;
});

export function thumbnail(entry) {
  const box = make('span', `thumb ${entry.kind}`);
  if (looksLikePicture(entry) && entry.size <= LARGEST_WITH_THUMBNAIL) {
    paths.set(box, entry.path);
    watcher.observe(box);
  }
  return box;
}
