package protocol

import (
	"time"

	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/wire"
)

//msgp:tuple PredictRequest Question Moment PredictReply Forecast

// Predict has a host dry-run one sender's next transactions.
var Predict = wire.Define[PredictRequest, PredictReply](80, "Predict", gateway)

// A PredictRequest holds consecutive nonces of one sender.
type PredictRequest struct {
	Questions []Question
	After     []Want         // keys that the sender's live attempts write
	Since     entry.Position // where its last attempt ran
	Finished  entry.Position // the latest that the gateway knows to have run
	Budget    time.Duration
}

// A Question asks what a transaction would claim in any of the blocks.
type Question struct {
	Transaction Transaction
	Blocks      []Moment
	Also        entry.Claims
}

// A Moment is a block's number and time.
type Moment struct{ Number, Time uint64 }

// A PredictReply answers the first of the questions.
type PredictReply struct {
	Forecasts []Forecast
	Blocked   bool // the next needs a group that is down
}

// A Forecast is what a dry run found.
type Forecast struct {
	Claims           entry.Claims
	Cost             time.Duration
	Failed, Unfunded bool
}
