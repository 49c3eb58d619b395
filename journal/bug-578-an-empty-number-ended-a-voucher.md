# Bug 578: an empty number ended a voucher

**Fixed.** `weft_sponsorSender(address, "", until)`, as from an unset variable, answered `true` and ended the sender's voucher.

go-ethereum's `HexOrDecimal64` reads an empty string as 0, and 0 gas means "end it". The method now takes the API's own `Count`, which refuses that. Positions and deadlines already did.

The test is `TestAnEmptyNumberEndsNoVoucher`, in `internal/ops/teamadmin`.
