// The detail that follows the pointer.
import { byId, fill, make } from './dom.js';

const GAP = 14;
let showAgain = null;

function show(detail, event) {
  const tip = byId('tip');
  tip.hidden = !detail;
  if (!detail) return;
  const rows = Object.entries(detail.rows).filter(([, value]) => value);
  fill(tip, make('b', '', detail.title),
    make('dl', '', ...rows.flatMap(([name, value]) => [make('dt', '', name), make('dd', '', value)])));
  const place = (at, length, room) => `${Math.max(0, at + GAP + length < room ? at + GAP : at - GAP - length)}px`;
  tip.style.left = place(event.clientX, tip.offsetWidth, innerWidth);
  tip.style.top = place(event.clientY, tip.offsetHeight, innerHeight);
}

function hide() {
  showAgain = null;
  show(null);
}

// `describe(x, y)` gives `{title, rows}` for a point of the element, or nothing.
export function explain(element, describe) {
  const point = (event) => {
    const box = element.getBoundingClientRect();
    showAgain = () => show(describe(event.clientX - box.left, event.clientY - box.top), event);
    showAgain();
  };
  for (const kind of ['pointermove', 'pointerdown']) element.addEventListener(kind, point);
  // A finger leaves as it is lifted, so its detail stays until the next touch.
  element.addEventListener('pointerleave', (event) => event.pointerType === 'touch' || hide());
}

for (const kind of ['pointerdown', 'pointercancel']) addEventListener(kind, hide, { capture: true });

export const refreshTip = () => showAgain?.();
