"""The clients and checks of features.py. Each class records what its clients get, and lists where that breaks a promise."""
