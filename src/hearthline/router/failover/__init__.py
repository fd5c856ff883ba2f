"""Moves the ownership of requests from one router to another."""
