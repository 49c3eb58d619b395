// What a scenario that hangs leaves in the test's output.
import { once } from 'node:events'
import { readFileSync } from 'node:fs'
import { connect, createServer } from 'node:net'

const exchangesKept = 30
const bytesKept = 1500 // of a request or an answer, with its header

// A URL that passes every byte on to a chain's, unchanged and on a connection of its own, and remembers the talk.
export async function tap(url) {
  const { hostname: host, port } = new URL(url)
  const [unanswered, answered, sockets] = [new Set(), [], new Set()]
  const server = createServer({ noDelay: true }, (client) => {
    const chain = connect({ host, port, noDelay: true })
    let exchange
    const keep = (side, bytes) => (exchange[side] += bytes.toString('latin1', 0, bytesKept - exchange[side].length))
    client.on('data', (bytes) => {
      if (!unanswered.has(exchange)) unanswered.add((exchange = { sent: Date.now(), request: '', answer: '' }))
      keep('request', bytes)
    })
    chain.on('data', (bytes) => {
      if (unanswered.delete(exchange) && answered.push(exchange) > exchangesKept) answered.shift()
      exchange.ms ??= Date.now() - exchange.sent
      keep('answer', bytes)
    })
    for (const [from, to] of [[client, chain], [chain, client]]) {
      sockets.add(from)
      from.on('error', () => to.destroy()).on('close', () => sockets.delete(from)).pipe(to)
    }
  })
  await once(server.listen(0, '127.0.0.1'), 'listening')

  // What a client says over WebSocket is masked, and shows as dots.
  const body = (text) => text.split('\r\n\r\n').pop().trim().replace(/[^ -~]/g, '.')
  const asked = ({ sent, request }) => `${Date.now() - sent} ms ago: ${body(request)}`
  return {
    url: `http://127.0.0.1:${server.address().port}`,
    report: () =>
      [
        `${unanswered.size} requests have no answer:`,
        ...[...unanswered].map(asked),
        'The last answers:',
        ...answered.map((exchange) => `${asked(exchange)}\n  after ${exchange.ms} ms: ${body(exchange.answer)}`),
      ].join('\n'),
    close() {
      server.close()
      for (const socket of sockets) socket.destroy()
    },
  }
}

// The readiness and the goroutines of each node of the network in a folder. A paused one does not answer.
export async function nodeStates(dir) {
  const page = (ops, path) =>
    fetch(`http://${ops}${path}`, { signal: AbortSignal.timeout(5000) })
      .then((reply) => reply.text())
      .catch((error) => `${path}: ${error.message}`)
  const { nodes } = JSON.parse(readFileSync(`${dir}/cluster.json`))
  const state = async ({ name, ops }) => [`--- ${name}`, ...(await Promise.all([page(ops, '/readyz'), page(ops, '/debug/pprof/goroutine?debug=1')]))].join('\n')
  return (await Promise.all(nodes.map(state))).join('\n')
}
