// Package subscription streams saved batches from one node's store to another's.
//
// A push subscription carries every batch. A backup subscription announces its
// source's head, and carries batches only while they do not arrive otherwise.
// Package tree decides which subscriptions a replica has. See journal/two-paths.md.
package subscription
