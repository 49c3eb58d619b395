// Routing, search and the poll.

const pollMs = 1000;

const routes = [
  [/^#tx\/(0x[0-9a-f]{64})$/i, transactionPage],
  [/^#address\/(0x[0-9a-f]{40})$/i, addressPage],
  [/^#block\/(\d+)$/, blockPage],
  [/^#blocks$/, blocksPage],
  [/^#position\/(\d+)$/, positionPage],
  [/^#group\/(\d+)$/, groupPage],
];

// visits counts the loads of a page, so that only the latest is shown or goes on.
let visits = 0;

// route shows the page that the URL names. It loads that again while it changes, and also until it has been found.
async function route({quietly, failures = 0} = {}) {
  const [place] = location.hash.split('?'), visit = ++visits;
  $('overview').hidden = place.length > 1;
  $('lookup').hidden = place.length <= 1;
  document.title = place.length > 1 ? `${place.slice(1).split('/', 2).map(short).join(' ')} · Weft` : 'Weft';
  if (!quietly) $('lookup').replaceChildren(note('Loading…'));
  if ($('lookup').hidden) return;
  const [pattern, page] = routes.find(([pattern]) => pattern.test(place)) ?? [];
  let sections, againMs;
  try {
    if (!page) throw new NotFound('Search for a transaction’s whole hash, an address, a block’s number or hash, or “position” and a number.');
    sections = await page(place.match(pattern)[1]);
    againMs = sections.isLive && pollMs;
    failures = 0;
  } catch (error) {
    const retry = el('button', {}, 'Try again');
    retry.addEventListener('click', () => route());
    sections = [error instanceof NotFound ? el('section', {}, heading('Not found'), note(error.message)) : el('section', {}, couldNotLoad(error), row(retry))];
    againMs = page && retryMs(failures++);
  }
  if (visit !== visits) return;
  if (againMs && quietly) fill('lookup', el('div.grid', {}, sections));
  else $('lookup').replaceChildren(el('div.grid', {}, sections));
  const again = () => visit === visits && (document.hidden ? setTimeout(again, pollMs) : route({quietly: true, failures}));
  if (againMs) setTimeout(again, againMs);
}

// A number in hex needs its kind before it, for it may as well be the start of a hash.
function placeOf(query) {
  const [, whole] = query.match(/^(?:0x)?([0-9a-f]{40}|[0-9a-f]{64})$/i) ?? [];
  if (whole) return `#${whole.length > 40 ? 'tx' : 'address'}/0x${whole}`;
  const [, kind = 'block', digits] = query.toLowerCase().match(/^(block|position)?(\d{1,15}|(?<=[a-z])0x[0-9a-f]{1,12})$/) ?? [];
  return digits ? `#${kind}/${Number(digits)}` : query && `#search/${query}`;
}

function search(event) {
  event.preventDefault();
  const place = placeOf($('query').value.replace(/[\s,]/g, ''));
  if (location.hash === place) route();
  location.hash = place;
}

// poll asks nothing while the tab is hidden: then nobody looks.
async function poll() {
  const started = Date.now();
  try {
    if (!document.hidden) showReport(await request('console/health'));
  } catch (error) {
    showProblems([{severe: true, text: `This gateway does not answer, so what follows is out of date (${error.message})`}]);
  }
  setTimeout(poll, Math.max(0, started + pollMs - Date.now()));
}

$('search').addEventListener('submit', search);
addEventListener('hashchange', () => {
  shades.clear();
  route();
});
route();
poll();
