// Package lanestage has a benchmark of the lane alone: its real loop, workers and finisher, on the real claims of a workload.
//
//	go test ./lab/lanestage -run NONE -bench Lane/peak -benchtime 300000x
//
// Gateways, the log and hosts are stand-ins without sockets. A gateway runs each transaction on the state that the log has settled.
// Payments that meet no write in flight do not come to the lane, but change balances behind its back.
// It needs the bytecode that weft bench fetch gets.
package lanestage
