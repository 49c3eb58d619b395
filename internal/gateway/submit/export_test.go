package submit

var NewWithShards = newPipeline
