// The pages of one thing: a transaction, an address or a group. Each returns a list of sections.

const mostCalls = 500;
const mostClaims = 300;
const mostEvents = 300;
const mostWords = 32; // of an unknown event's data

const section = (width, title, ...children) => el(`section.${width}`, {}, el('h2', {}, title), ...children);
const heading = (...children) => el('h1', {}, ...children);
const facts = pairs => el('dl', {}, Object.entries(pairs).filter(([, value]) => value).map(([name, value]) => [el('dt', {}, name), el('dd', {}, value)]));

function units(amount, decimals) {
  const unit = 10n ** BigInt(decimals), fraction = (amount % unit).toString().padStart(decimals, '0').replace(/0+$/, '');
  return (amount / unit).toLocaleString('en-US') + (fraction && `.${fraction}`);
}

const ether = wei => `${units(BigInt(wei), 18)} ETH`;

// later shows a promise's content when it comes, so that one slow answer holds up no other.
function later(promise) {
  const holder = el('div', {}, note('Loading…'));
  promise.catch(error => note(explain(error))).then(content => holder.replaceChildren(...[content].flat()));
  return holder;
}

async function transactionPage(hash) {
  const [tx, receipt] = await Promise.all([rpc('eth_getTransactionByHash', hash), rpc('eth_getTransactionReceipt', hash)]);
  if (!tx) {
    const block = await rpc('eth_getBlockByHash', hash, false);
    if (!block) throw new Error('No saved transaction has this hash, and no block.');
    return blockPage(block.number);
  }
  const to = tx.to ?? receipt?.contractAddress;
  return [
    el('section', {},
      heading('Transaction', receipt ? pill(Number(receipt.status) ? 'committed' : 'reverted') : pill('void', 'not finished')),
      facts({
        'Hash': el('span.mono', {}, hash),
        'Position': receipt && [`${number(Number(receipt.position))}, in block `, blockLink(receipt.blockNumber)],
        'From': [link('address', tx.from, tx.from), dim(` nonce ${Number(tx.nonce)}`)],
        [tx.to ? 'To' : 'Creates']: to && link('address', to, to),
        'Value': BigInt(tx.value) > 0n && ether(tx.value),
        'Gas': receipt && `${number(Number(receipt.gasUsed))} of ${number(Number(tx.gas))}`,
      })),
    section('wide', ['Calls', el('span', {}, 'coloured by the group that holds the state')], later(callTree(hash))),
    section('third', 'Where its time went', later(timelines(hash)), el('h2.later', {}, 'Attempts'), later(attempts(hash))),
    receipt && el('section', {id: 'events'}, el('h2', {}, 'Events'), later(eventList(receipt.logs))),
  ].filter(Boolean);
}

function wordAs(type, word) {
  if (type === 'address') return link('address', `0x${word.slice(-40)}`);
  if (type === 'bool') return String(BigInt(word) !== 0n);
  if (type.startsWith('int')) return BigInt.asIntN(256, BigInt(word)).toLocaleString('en-US');
  return type.startsWith('uint') ? BigInt(word).toLocaleString('en-US') : el('span.mono', {}, word);
}

// decodeEvent names a log's fields if it has the shape of a known event, and else numbers its topics and words.
function decodeEvent(log, known) {
  const words = (log.data.slice(2).match(/.{1,64}/g) ?? []).map(word => `0x${word}`);
  const topics = log.topics.slice(1);
  const fits = ({fields}) => fields.filter(f => f.indexed).length === topics.length && log.data.length === 2 + 64 * (fields.length - topics.length);
  const event = known[log.topics[0]]?.find(fits);
  if (event) return [event.name, event.fields.map(f => [f.name, wordAs(f.type, (f.indexed ? topics : words).shift())])];
  const raw = (name, list) => list.map((word, i) => [`${name} ${i}`, wordAs('bytes32', word)]);
  const rest = words.length > mostWords ? [['and', `${number(words.length - mostWords)} more words`]] : [];
  return ['unknown event', [...raw('topic', log.topics), ...raw('data', words.slice(0, mostWords)), ...rest]];
}

async function eventList(logs) {
  if (logs.length === 0) return note('It emitted none.');
  const known = await request('console/events');
  const shown = logs.slice(0, mostEvents);
  const addresses = [...new Set(shown.map(log => log.address))];
  const groups = await Promise.all(addresses.map(address => rpc('weft_groupOf', address)));
  const list = shown.map(log => {
    const group = groups[addresses.indexOf(log.address)];
    const [name, fields] = decodeEvent(log, known);
    return el('div.event', {style: groupHue(group)}, row(
      groupTag(group), link('address', log.address), el('span.name', {}, name),
      fields.map(([field, value]) => el('span', {}, dim(`${field} `), value))));
  });
  return logs.length > mostEvents ? [...list, note(`and ${number(logs.length - mostEvents)} more events`)] : list;
}

async function callTree(hash) {
  const [root, methods] = await Promise.all([rpc('debug_traceTransaction', hash, {tracer: 'callTracer'}), request('console/methods')]);
  const groups = new Map();
  let room = mostCalls;
  async function show(call) {
    room--;
    // Borrowed code runs on the caller's state.
    const home = ['DELEGATECALL', 'CALLCODE'].includes(call.type) ? call.from : call.to ?? call.from;
    if (!groups.has(home)) groups.set(home, rpc('weft_groupOf', home));
    const group = await groups.get(home);
    const selector = call.type.startsWith('CREATE') || call.input.length < 10 ? '' : call.input.slice(0, 10);
    const element = el('div.call', {style: groupHue(group)}, row(
      groupTag(group),
      call.to && link('address', call.to),
      el('span.name', {title: methods[selector] ?? ''}, methods[selector]?.split('(')[0] ?? selector),
      call.type !== 'CALL' && dim(call.type.toLowerCase()),
      BigInt(call.value ?? 0) > 0n && ether(call.value),
      call.error && el('span.failure', {}, call.revertReason ?? call.error),
      el('span.end.dim', {}, `${number(Number(call.gasUsed))} gas`)));
    for (const inner of call.calls ?? []) {
      element.append(room > 0 ? await show(inner) : note('and more calls'));
      if (element.lastChild.tagName === 'P') break;
    }
    return element;
  }
  return show(root);
}

async function timelines(hash) {
  const found = await request(`console/timeline/${hash}`);
  if (found.length === 0) return note('No gateway remembers: each keeps only its latest transactions.');
  return found.map(({gateway, steps}) => {
    const names = [...new Set(steps.map(step => step.name))];
    const took = some => millis(some.reduce((sum, step) => sum + step.micros, 0) / 1000);
    return el('div', {},
      row(dim(`at ${gateway}`), el('b.end', {}, took(steps))),
      el('div.steps', {}, steps.map(step => el('i', {title: step.name, style: `flex: ${step.micros}; ${hue(names.indexOf(step.name))}`}))),
      names.map((name, i) => row(el('i.swatch', {style: hue(i)}), name, el('span.end', {}, took(steps.filter(step => step.name === name))))));
  });
}

async function attempts(hash) {
  const claim = c => row(
    groupTag(c.group, String(c.group)), link('address', c.address),
    el('span.mono.dim', {title: c.slot ?? ''}, c.slot ? `0x${BigInt(c.slot).toString(16)}`.replace(/(.{7}).{2,}/, '$1…') : c.kind),
    el('span.end', {}, c.write ? 'write' : dim('read')),
    c.writer && link('position', String(Number(c.writer)), `after ${Number(c.writer)}`));
  return (await rpc('weft_attempts', hash)).map(attempt => el('div', {},
    row(pill(attempt.verdict), `at ${number(Number(attempt.position))}`, el('span.end'), groupTags(attempt.groups)),
    el('details', {}, el('summary.dim', {}, `${attempt.claims.length} claims`), attempt.claims.slice(0, mostClaims).map(claim))));
}

async function positionPage(position) {
  return transactionPage(await request(`console/position/${position}`));
}

async function addressPage(address) {
  const read = (method, show) => later(rpc(method, address, 'latest').then(show));
  return [el('section', {},
    heading('Address', groupTag(await rpc('weft_groupOf', address))),
    facts({
      'Address': el('span.mono', {}, address),
      'Balance': read('eth_getBalance', ether),
      'Nonce': read('eth_getTransactionCount', nonce => number(Number(nonce))),
      'Code': read('eth_getCode', code => code === '0x' ? 'none' : `${number(code.length / 2 - 1)} bytes`),
    })), transactionsOf(address), transfersOf(address)];
}

async function groupPage(name) {
  const g = (await request('console/health')).groups[Number(name)];
  if (!g || g.state === 'removed') throw new Error(`There is no group ${name}.`);
  return [
    el('section', {}, heading(`Group ${g.number}`, pill(g.state)),
      facts({'Size': `${number(g.bytes / 2 ** 20)} MiB`, 'Load': `${number(g.rate)} entries a second`, 'Lag': `${g.lagMs} ms`, 'Waiting for it': `${number(g.waiting)} transactions`})),
    ...g.hosts.map(host => section('third', [host.name, pill(host.state)], facts({
      'Why': host.why,
      'Rebuilt': host.progress && row(bar(host.progress, host.state)),
      'Zone': host.zone,
      'Has run up to': host.position && number(host.position),
      'Memory': host.memoryMiB && `${number(host.memoryMiB)} MiB`,
      'Up for': host.uptimeS && `${number(host.uptimeS)} s`,
    }))),
  ];
}
