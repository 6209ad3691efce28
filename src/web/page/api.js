// Calls to the server, and what the address bar remembers. The token comes in the link's fragment, which a
// browser never sends, and moves at once into this tab's storage.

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

export async function request(name, parameters, signal) {
  const response = await fetch(`api/${name}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem('token')}` },
    signal,
  });
  if (response.ok) return response;
  throw Object.assign(new Error((await response.json()).error), { status: response.status });
}

// The reply to a question that has been dropped never reaches the page.
export async function ask(name, parameters, signal) {
  const reply = await (await request(name, parameters, signal)).json();
  signal?.throwIfAborted();
  return reply;
}

// Runs `look(signal)` over and over. The function returned drops the look in progress and starts another.
export function repeat(milliseconds, look, onError) {
  const PATIENCE = 20000;
  let timer;
  let current;
  async function again() {
    clearTimeout(timer);
    current?.abort();
    const own = (current = new AbortController());
    try {
      await look(AbortSignal.any([own.signal, AbortSignal.timeout(PATIENCE)]));
    } catch (error) {
      if (own === current) onError(error);
    }
    if (own === current) timer = setTimeout(again, document.hidden ? 10 * milliseconds : milliseconds);
  }
  document.addEventListener('visibilitychange', again);
  return again;
}
