package membership

// ReplaceOperatorAt is ReplaceOperator with another clock.
var ReplaceOperatorAt = replaceOperator
