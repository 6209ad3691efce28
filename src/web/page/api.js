// Calls to the server, and what the address bar remembers. The token comes in the link's fragment, which a
// browser never sends, and moves at once into this tab's storage.

const PATIENCE = 20000;
const PATIENCE_FOR_FILES = 120000;
const LATE = 3000;

const fragment = () => new URLSearchParams(location.hash.slice(1));

export const recall = (key) => fragment().get(key);

export function remember(key, value) {
  const all = fragment();
  if (value) all.set(key, value);
  else all.delete(key);
  history.replaceState(null, '', `${location.pathname}#${all}`);
}

export function useToken(text) {
  sessionStorage.setItem('token', /[0-9a-f]{64}/i.exec(text)?.[0] ?? '');
  remember('token', null);
}

export async function request(name, parameters, signal = AbortSignal.timeout(PATIENCE_FOR_FILES)) {
  const response = await fetch(`api/${name}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem('token')}` },
    signal,
  });
  if (response.ok) return response;
  // A proxy's own refusal is not in JSON.
  const { error } = await response.json().catch(() => ({ error: 'wick web does not answer' }));
  throw Object.assign(new Error(error), { status: response.status });
}

// The reply to a question that has been dropped never reaches the page. Each question has its own time limit, since
// a search may ask any number.
export async function ask(name, parameters, signal) {
  const limited = signal && AbortSignal.any([signal, AbortSignal.timeout(PATIENCE)]);
  const reply = await (await request(name, parameters, limited)).json();
  limited?.throwIfAborted();
  return reply;
}

// Runs `look(signal)` over and over, to keep `element` up to date. That is marked as old from when a look is late
// or fails until one succeeds. The function returned drops the look in progress and starts another.
export function repeat(element, milliseconds, look, onError, onLate = () => {}) {
  let timer;
  let lateTimer;
  let current;
  async function again() {
    clearTimeout(timer);
    current?.abort();
    const own = (current = new AbortController());
    lateTimer ??= setTimeout(() => {
      if (!element.classList.contains('stale')) onLate();
      element.classList.add('stale');
    }, LATE);
    const error = await look(own.signal).then(() => null, (thrown) => thrown);
    if (own !== current) return;
    clearTimeout(lateTimer);
    lateTimer = null;
    timer = setTimeout(again, document.hidden ? 10 * milliseconds : milliseconds);
    element.classList.toggle('stale', Boolean(error));
    if (error) onError(error);
  }
  document.addEventListener('visibilitychange', again);
  return again;
}
