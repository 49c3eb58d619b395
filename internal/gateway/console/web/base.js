'use strict';
// What every view needs: elements, words and the gateway.

const $ = id => document.getElementById(id);

// el makes an element. Text never passes through HTML, for much of it comes from strangers' contracts.
function el(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split('.');
  const svg = ['svg', 'polyline', 'polygon'].includes(tag);
  const element = svg ? document.createElementNS('http://www.w3.org/2000/svg', tag) : document.createElement(tag);
  if (classes.length) element.setAttribute('class', classes.join(' '));
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(2).filter(child => child || child === 0));
  return element;
}

// fill replaces an element's content, but not from under a press of the mouse, which would lose the click. A link keeps the keyboard's focus.
function fill(id, ...children) {
  if ($(id).matches(':active')) return;
  const focused = $(id).contains(document.activeElement) && document.activeElement.href;
  $(id).replaceChildren(...children.flat().filter(Boolean));
  [...$(id).querySelectorAll('a')].find(a => a.href === focused)?.focus({preventScroll: true});
}

const number = n => Math.round(n).toLocaleString('en-US');
const counted = (n, thing) => `${number(n)} ${thing}${n === 1 ? '' : 's'}`;
const millis = ms => ms >= 1000 ? `${(ms / 1000).toFixed(1)} s` : `${ms.toFixed(ms < 1 ? 2 : ms < 100 ? 1 : 0)} ms`;
const bytes = n => n >= 2 ** 30 ? `${(n / 2 ** 30).toFixed(1)} GiB` : n >= 2 ** 20 ? `${(n / 2 ** 20).toFixed(1)} MiB` : `${number(n / 1024)} KiB`;
const short = hex => hex.length > 14 ? `${hex.slice(0, 8)}…${hex.slice(-4)}` : hex;

// Steps of the golden angle keep neighbouring numbers far apart in hue.
const hue = n => `--hue: oklch(.79 .14 ${(178 + n * 137.508) % 360})`;

// Groups get their colours as they first appear in a view, so that those of one transaction differ.
const shades = new Map();
function groupHue(g) {
  if (!shades.has(g)) shades.set(g, shades.size);
  return hue(shades.get(g));
}

const dim = text => el('span.dim', {}, text);
const note = text => el('p.dim', {}, text);
const pill = (state, text = state, title = '') => el(`span.pill.${state}`, {title}, text);
const outcomePill = ({status, expired}) => Number(status) === 1 ? pill('committed') : pill('reverted', expired ? 'expired' : 'reverted');
const groupTag = (g, text = `group ${g}`) => el('a.tag', {href: `#group/${g}`, style: groupHue(g)}, text);
const link = (kind, value, text = short(value)) => el('a.mono', {href: `#${kind}/${value}`, title: value}, text);
const bar = (part, state = 'ok') => el(`span.bar.${state}`, {style: `--part: ${part}`});
const row = (...children) => el('div.row', {}, ...children);

function groupTags(groups, most = 6) {
  return [groups.slice(0, most).map(g => groupTag(g, String(g))), groups.length > most && dim(`+${groups.length - most}`)].flat();
}

// NotFound is the network's own answer. Any other error says nothing of what exists, and must never be shown as a fact.
class NotFound extends Error {}

// The page's own query may hold an API key, so every request carries it.
async function request(path, options) {
  const response = await fetch(path + location.search, {signal: AbortSignal.timeout(8000), ...options});
  if (response.ok) return response.json();
  throw new ([400, 404].includes(response.status) && !options ? NotFound : Error)((await response.text()).trim());
}

async function rpc(method, ...params) {
  const body = JSON.stringify({jsonrpc: '2.0', id: 1, method, params});
  const {result, error} = await request('./', {method: 'POST', headers: {'Content-Type': 'application/json'}, body});
  if (error) throw Object.assign(new Error(error.message), {code: error.code});
  return result;
}

const explain = error => error.name === 'TimeoutError' ? 'no answer yet. A part of the network that this needs may be down.' : error.message;
const couldNotLoad = error => el('p.unknown', {}, `Could not load: ${explain(error)}`);
const retryMs = failures => 1000 * Math.min(2 ** failures, 30);

// later shows what load gives when it comes, so that one slow answer holds up no other. After a failure it tries again, for as long as it is on the page.
function later(load, whileFailing = couldNotLoad) {
  const holder = el('div', {}, note('Loading…'));
  async function attempt(failures) {
    try {
      holder.replaceChildren(...[await load()].flat());
    } catch (error) {
      holder.replaceChildren(...[whileFailing(error)].flat());
      setTimeout(() => holder.isConnected && attempt(failures + 1), retryMs(failures));
    }
  }
  attempt(0);
  return holder;
}

// remembering asks for each key once, unless that fails.
function remembering(load) {
  const answers = new Map();
  return key => {
    if (!answers.has(key)) answers.set(key, load(key).catch(error => { answers.delete(key); throw error; }));
    return answers.get(key);
  };
}

// knownNames returns the gateway's list of common 'methods' or 'events'.
const knownNames = remembering(kind => request(`console/${kind}`));
